{{- if .Values.monitoring.enabled }}
{{- $job := printf "%s/%s" .Release.Namespace .Release.Name }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: pulse-cache, app.kubernetes.io/instance: {{ quote .Release.Name }}}
  podMetricsEndpoints:
    - port: admin
      scheme: https
      tlsConfig:
        ca: {secret: {name: {{ quote .Values.tlsSecret }}, key: ca.crt}}
        serverName: {{ quote .Values.monitoring.serverName }}
      relabelings:
        - {targetLabel: job, replacement: {{ quote $job }}}
        - {targetLabel: shard, sourceLabels: [__meta_kubernetes_pod_label_pulse_cache_shard]}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  {{- .Files.Get "files/alerts.yaml" | replace `job=~".+"` (printf "job=%q" $job) | fromYaml | toYaml | nindent 2 }}
{{- end }}
