# Prometheus alert rules. They expect one scrape job for each cluster, with every node as a target.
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
      - alert: TidewrackNodesUnreachable
        expr: >-
          count by (job) (up == 0) >= 2
          and on (job) max by (job) (max_over_time(tidewrack_nodes[1d]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes don't answer. Requests may be refused, or will be after one more failure."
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
          sum by (job) (rate(tidewrack_http_request_seconds_count{route!="/readyz", status=~"429|503"}[5m]))
          / sum by (job) (rate(tidewrack_http_request_seconds_count{route!~"/readyz|/healthz|/metrics"}[5m])) > 0.05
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
      - alert: TidewrackSealingBehind
        expr: min_over_time(tidewrack_journal_bytes[15m]) > 2 * 1024^3 and deriv(tidewrack_journal_bytes[15m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The journal of {{ $labels.instance }} keeps growing. Writes will be refused before its disk is full."
      - alert: TidewrackCorruptReads
        expr: sum by (job) (increase(tidewrack_store_reads_total{event="corrupt"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Reads from the bucket fail their checksums. If no object is damaged, the way to the store is."
