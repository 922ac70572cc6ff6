# Prometheus alert rules. They expect one scrape job for each cluster, with every node as a target.
# `interop/alerts.test.yml` has their tests.
groups:
  - name: tidewrack
    rules:
      - alert: TidewrackNodeDown
        expr: max by (job) (tidewrack_nodes - tidewrack_nodes_up) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nodes down: {{ $value }}. Bring them back, or drain them."
      # Without a majority the cluster can't record that a node is down, so this counts the nodes that answer a scrape.
      # One is enough in a cluster of two.
      - alert: TidewrackNodesUnreachable
        expr: >-
          (count by (job) (up == 0) >= 2 or count by (job) (up == 0) >= count by (job) (up == 1))
          and on (job) tidewrack_nodes
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Nodes that don't answer: {{ $value }}. Requests may be refused, or will be after one more failure."
      # After a day no sample shows that the job is a cluster, so the alert then keeps itself up while the job has targets.
      - alert: TidewrackClusterDown
        expr: >-
          (
            group by (job) (last_over_time(tidewrack_nodes[1d]))
            or (group by (job) (ALERTS{alertname="TidewrackClusterDown"}) and on (job) up)
          )
          unless on (job) tidewrack_nodes
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No node serves. Nothing is saved or searched."
      - alert: TidewrackNodeSick
        expr: tidewrack_sick == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks the bucket, its network or its disk. Its /readyz says which."
      - alert: TidewrackNodeSlow
        expr: tidewrack_weight < 8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of CPU time, and gets under half of its share of work."
      - alert: TidewrackUploadsUnlisted
        expr: max by (job) (tidewrack_uploads_unlisted) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Deleted spans may stay in unfinished uploads. Allow s3:ListBucketMultipartUploads on the bucket."
      - alert: TidewrackBucketUnreachable
        expr: max by (job) (tidewrack_bucket_reachable) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node reaches the bucket. Searches that need it fail, and writes will once the nodes are full."
      - alert: TidewrackDamagedObjects
        expr: sum by (job) (tidewrack_damaged_objects) > 0
        labels: {severity: critical}
        annotations:
          summary: "Objects are missing or corrupt, and requests that need them fail. `tidewrack status` names them."
      - alert: TidewrackRefusingRequests
        expr: >-
          sum by (job) (rate(tidewrack_http_request_seconds_count{route!~"/readyz|/grpc.health.*", status=~"429|503"}[5m]))
          / sum by (job) (rate(tidewrack_http_request_seconds_count{route!~"/readyz|/grpc.health.*|/healthz|/metrics"}[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are refused, for overload or for want of a majority or the bucket."
      - alert: TidewrackJobsFailing
        expr: sum by (job) (increase(tidewrack_failed_jobs_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Seals or merges keep failing. The log has the cause, which is usually the bucket or its keys."
      - alert: TidewrackCollectionFailing
        expr: sum by (job) (increase(tidewrack_failed_collections_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Checkpoints or deletions of garbage keep failing, so deleted traces stay in the bucket. The log has the cause."
      - alert: TidewrackErasureRefused
        expr: max by (job) (tidewrack_erasure_refused) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Deleted or expired spans may stay in the bucket. `tidewrack status` names the object, or the permission that is lacking."
      - alert: TidewrackSealingBehind
        expr: min_over_time(tidewrack_journal_bytes[15m]) > 2 * 1024^3 and deriv(tidewrack_journal_bytes[15m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The journal of {{ $labels.instance }} keeps growing. Writes will be refused before its disk is full."
      - alert: TidewrackWritesRunningOut
        expr: min by (job, limit) (tidewrack_write_runway_seconds) < 1800
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Unsealed spans pile up. A team meets its limit of {{ $labels.limit }} in {{ $value | humanizeDuration }}, and its writes are refused from then on."
      - alert: TidewrackCorruptReads
        expr: sum by (job) (increase(tidewrack_store_reads_total{event="corrupt"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Reads from the bucket fail their checksums. If no object is damaged, the way to the store is."
      - alert: TidewrackRejectingSpans
        expr: sum by (job, cause) (increase(tidewrack_rejected_spans_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Spans or log records are rejected as {{ $labels.cause }}, which most SDKs don't report. `tidewrack status` names the teams."
