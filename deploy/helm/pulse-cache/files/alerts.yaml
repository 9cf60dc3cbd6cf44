# Prometheus alerting rules. The label job must identify the cluster, and the replicas' label shard their shard.
# The chart restricts them to its own release by replacing the matcher job=~".+".
groups:
  - name: pulse-cache
    rules:
      - alert: PulseAuditFailed
        expr: max by (job, endpoint) (pulse_audit_failed{job=~".+"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.endpoint }} has an untracked input and is no longer cached. Earlier results may have been stale."
      - alert: PulseShardHasNoLeader
        expr: (count by (job, shard) (up{job=~".+", shard!=""})) unless (sum by (job, shard) (pulse_store_leader{job=~".+"}) > 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader, so its reads and writes fail."
      - alert: PulseShardLacksReplicas
        expr: count by (job, shard) (pulse_not_ready{job=~".+", shard!=""} == 0) < 5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has {{ $value }} ready replicas of 5. Do not deploy or drain nodes."
      - alert: PulseStoreIsNearlyFull
        expr: pulse_store_row_heap_bytes{job=~".+"} / pulse_store_row_heap_limit_bytes{job=~".+"} > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The rows of {{ $labels.instance }} take {{ $value | humanizePercentage }} of the heap at which writes are refused."
      - alert: PulseRequestsFail
        expr: >-
          sum by (job, endpoint) (rate(pulse_request_misses_total{job=~".+", status=~"(?i)failed|overloaded|unavailable|outcome_unknown"}[5m]))
          / sum by (job, endpoint) (rate(pulse_request_misses_total{job=~".+"}[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the misses and writes of {{ $labels.endpoint }} fail."
      - alert: PulseProcessIsDownOrUnready
        expr: up{job=~".+"} == 0 or pulse_not_ready{job=~".+"} == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer or is not ready."
      - alert: PulseCertificateExpires
        expr: min by (job, kind) (pulse_tls_expiry_timestamp_seconds{job=~".+"}) < time() + 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The TLS {{ $labels.kind }} expires within 14 days."
      - alert: PulseCertificateReloadFailed
        expr: pulse_tls_reload_failed{job=~".+"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its TLS files, and will not start again with them."
