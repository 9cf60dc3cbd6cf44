{{- $annotations := include "pulse.renderPodAnnotations" . }}
{{- range $name, $_ := .Values.services }}
{{- $service := include "pulse.getService" (dict "root" $ "name" $name) | fromYaml }}
{{- $labels := include "pulse.renderLabels" (dict "root" $ "component" $name) | fromYaml | toJson }}
{{- $isAutoscaled := gt (int $service.maxReplicas) (int $service.replicas) }}
{{- if $isAutoscaled }}
{{- include "pulse.checkCountOwner" (dict "namespace" $.Release.Namespace "name" $service.objectName) }}
{{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $service.objectName }}-members
spec:
  clusterIP: None
  selector: {{ $labels }}
  ports:
    - {name: link, port: 7000}
    - {name: admin, port: 9000}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $service.objectName }}
spec:
  {{- if not $isAutoscaled }}
  replicas: {{ $service.replicas }}
  {{- end }}
  minReadySeconds: {{ $service.minReadySeconds }}
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 25%}
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ $labels }}
      annotations:
        {{- $annotations | nindent 8 }}
    spec:
      {{- include "pulse.renderPodFields" $ | nindent 6 }}
      terminationGracePeriodSeconds: {{ add 30 $service.deregistrationSeconds }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {{ $labels }}}
          # Without this, the pods of the previous version would decide where a deploy puts the new ones.
          matchLabelKeys: [pod-template-hash]
      {{- if $service.sidecar }}
      containers:
        - {{ include "pulse.renderApplication" $service }}
      # A native sidecar starts before the application, and stops after it.
      initContainers:
        - name: pulse
          restartPolicy: Always
      {{- else }}
      containers:
        - name: pulse
      {{- end }}
          args: [run, --config, /etc/pulse/config/cluster.yaml, --id, "{{ $name }}-$(POD_NAME)"]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          ports:
            - {name: link, containerPort: 7000}
            - {name: admin, containerPort: 9000}
            {{- if $service.entry }}
            - {name: http, containerPort: 8080}
            {{- end }}
          {{- if and $service.entry (not $service.sidecar) }}
          lifecycle:
            preStop: {sleep: {seconds: {{ $service.deregistrationSeconds }}}}
          {{- end }}
          {{- include "pulse.renderContainerFields" (dict "root" $ "settings" $service) | nindent 10 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $service.objectName }}
spec:
  maxUnavailable: 10%
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {{ $labels }}}
{{- if $service.entry }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $service.objectName }}
spec:
  selector: {{ $labels }}
  ports:
    - {name: http, port: 8080}
{{- end }}
{{- if $isAutoscaled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $service.objectName }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $service.objectName }}}
  minReplicas: {{ $service.replicas }}
  maxReplicas: {{ $service.maxReplicas }}
  metrics:
    - type: ContainerResource
      containerResource: {name: cpu, container: pulse, target: {type: Utilization, averageUtilization: 50}}
    {{- if $service.sidecar }}
    - type: ContainerResource
      containerResource: {name: cpu, container: application, target: {type: Utilization, averageUtilization: 50}}
    {{- end }}
{{- end }}
{{- end }}
