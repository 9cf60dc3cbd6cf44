{{- $name := printf "%s-cluster" .Release.Name }}
{{- $shardCount := toString (int .Values.store.shards) }}
{{- $installedCount := dig "data" "shard-count" $shardCount (lookup "v1" "ConfigMap" .Release.Namespace $name) }}
{{- if ne $installedCount $shardCount }}
{{- fail (printf "store.shards is %s, but the store was installed with %s" $shardCount $installedCount) }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
data:
  shard-count: {{ quote $shardCount }}
  cluster.yaml: |
    {{- include "pulse.renderClusterFile" . | nindent 4 }}
