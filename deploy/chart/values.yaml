# The image that you have built from deploy/Containerfile, with its tag.
image: ""
imagePullSecrets: []

# Three survive one failure, and five or more survive two. If you lower it, a job drains the last ones first.
nodes: 3
# Where that job reaches the nodes, if their certificate lacks the Service's name, RELEASE.NAMESPACE.svc.
drainUrl: ""

# A Secret with the keys `secret` and `admin-token`. With store.credentials `keys`, also `access-key-id` and `secret-access-key`.
secretName: tidewrack

store:
  # Fixed for the cluster's life, as in [https://s3.eu-west-1.amazonaws.com/my-bucket/tidewrack].
  urls: []
  # keys, container (EKS Pod Identity), web-identity or instance.
  credentials: keys

# A Secret of type kubernetes.io/tls. Nodes read it when they start.
tlsSecretName: ""
# It spares the certificate. It is off because API keys and spans then cross the network in clear. Turn it on where that is encrypted.
allowPlaintext: false

# The least number of zones to spread over. With three, the cluster survives the loss of one. Nodes learn their zones from a label
# that Kubernetes gives pods from 1.35 on. 0 ignores zones.
zones: 3

# A node sizes itself by its limits.
resources:
  limits: {cpu: "2", memory: 8Gi}

storage:
  size: 200Gi
  className: ""

# "::" where pods have only IPv6.
bind: 0.0.0.0

serviceAccountAnnotations: {}
service:
  type: ClusterIP
  annotations: {}
podAnnotations: {}
nodeSelector: {}
tolerations: []

# More options of `tidewrack node`, and more variables.
extraArgs: []
extraEnv: []
