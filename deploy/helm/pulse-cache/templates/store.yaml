apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-store
spec:
  clusterIP: None
  # Replicas become ready only after they have reached each other.
  publishNotReadyAddresses: true
  selector:
    {{- include "pulse.renderLabels" (dict "root" $ "component" "store") | nindent 4 }}
  ports:
    - {name: admin, port: 9000}
{{- $annotations := include "pulse.renderPodAnnotations" . }}
{{- range $shard := until (int .Values.store.shards) }}
{{- $labels := include "pulse.renderLabels" (dict "root" $ "component" "store" "shard" $shard) | fromYaml | toJson }}
---
# One StatefulSet per shard, so that an update replaces one of its replicas at a time.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-store-{{ $shard }}
spec:
  serviceName: {{ $.Release.Name }}-store
  replicas: 5
  # No replica becomes ready alone.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ $labels }}
      annotations:
        {{- $annotations | nindent 8 }}
    spec:
      {{- include "pulse.renderPodFields" $ | nindent 6 }}
      terminationGracePeriodSeconds: 30
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: {{ $.Values.store.minZones }}
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {{ $labels }}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {{ $labels }}}
      containers:
        - name: pulse
          args: [run, --config, /etc/pulse/config/cluster.yaml, --id, "store-{{ $shard }}-$(POD_INDEX)"]
          env:
            - name: POD_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
          ports:
            - {name: link, containerPort: 7000}
            - {name: raft, containerPort: 7200}
            - {name: admin, containerPort: 9000}
          {{- include "pulse.renderContainerFields" (dict "root" $ "settings" $.Values.store) | nindent 10 }}
            - {name: data, mountPath: /var/lib/pulse/data}
            - {name: records, mountPath: /var/lib/pulse/records}
  volumeClaimTemplates:
    # The sync record has its own volume, so that it exposes a restored snapshot of the data volume.
    {{- range $name, $size := dict "data" $.Values.store.dataSize "records" "1Gi" }}
    - metadata: {name: {{ $name }}}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.store.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote $size }}}}
    {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-store-{{ $shard }}
spec:
  # A new pod has no disk proof, so it needs three of the other four replicas.
  maxUnavailable: 1
  selector: {matchLabels: {{ $labels }}}
{{- end }}
