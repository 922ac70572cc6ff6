{{- $service := printf "%s.%s.svc" .Release.Name .Release.Namespace }}
{{- $scheme := ternary "http" "https" (empty .Values.tlsSecretName) }}
# Kubernetes removes the pods past `nodes` all at once, and they may hold most copies of a span.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-drain
  labels: {{ include "tidewrack.labels" . }}
  annotations:
    helm.sh/hook: pre-upgrade,pre-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  # Its pod lacks the labels, or the Services would send it requests.
  template:
    spec:
      restartPolicy: Never
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: drain
          image: {{ quote .Values.image }}
          command: [sh, -c, {{ .Files.Get "drain.sh" | toJson }}]
          env:
            - {name: NODES, value: {{ quote .Values.nodes }}}
            - {name: SERVICE, value: {{ $service }}}
            - {name: POD_PREFIX, value: {{ .Release.Name }}-}
            - {name: POD_SUFFIX, value: .{{ include "tidewrack.domain" . }}}
            - {name: TIDEWRACK_URL, value: {{ .Values.drainUrl | default (printf "%s://%s:4318" $scheme $service) | quote }}}
            - {name: TIDEWRACK_ADMIN_TOKEN_FILE, value: /etc/tidewrack/secrets/admin-token}
            {{- if .Values.tlsSecretName }}
            - {name: TLS_FOLDER, value: /etc/tidewrack/tls}
            {{- end }}
          resources:
            limits: {cpu: 500m, memory: 128Mi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secrets, mountPath: /etc/tidewrack/secrets, readOnly: true}
            {{- if .Values.tlsSecretName }}
            - {name: tls, mountPath: /etc/tidewrack/tls, readOnly: true}
            {{- end }}
      volumes:
        - name: secrets
          secret: {secretName: {{ quote .Values.secretName }}, defaultMode: 0440, items: [{key: admin-token, path: admin-token}]}
        {{- if .Values.tlsSecretName }}
        - name: tls
          secret: {secretName: {{ quote .Values.tlsSecretName }}, defaultMode: 0440}
        {{- end }}
