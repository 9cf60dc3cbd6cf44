{{/* The settings of the service .name, with the defaults and the name of its objects. */}}
{{- define "pulse.getService" -}}
{{- $service := mergeOverwrite (deepCopy .root.Values.serviceDefaults) (get .root.Values.services .name) -}}
{{- set $service "objectName" (printf "%s-%s" .root.Release.Name (replace "_" "-" .name)) | toYaml -}}
{{- end -}}

{{- define "pulse.renderClusterFile" -}}
{{- range list "name" "services" "store" "zones" -}}
  {{- if hasKey $.Values.config . -}}{{- fail (printf "config.%s cannot be set with this chart" .) -}}{{- end -}}
{{- end -}}
{{- $domain := printf "%s.svc.%s" .Release.Namespace .Values.clusterDomain -}}
{{- $services := dict -}}
{{- range $name, $_ := .Values.services -}}
  {{- $service := include "pulse.getService" (dict "root" $ "name" $name) | fromYaml -}}
  {{- $members := dict "namespace" $.Release.Namespace "name" (print $service.objectName "-members") "link_port" 7000 "admin_port" 9000 -}}
  {{- if $service.entry -}}{{- $_ := set $members "http_port" 8080 -}}{{- end -}}
  {{- $_ := set $services $name (merge (dict "kubernetes" $members) (pick $service "entry" "sidecar" "grpc")) -}}
{{- end -}}
{{- $shards := list -}}
{{- range $shard := until (int .Values.store.shards) -}}
  {{- $replicas := list -}}
  {{- range $index := until 5 -}}
    {{- $id := printf "store-%d-%d" $shard $index -}}
    {{- $host := printf "%s-%s.%s-store.%s" $.Release.Name $id $.Release.Name $domain -}}
    {{- $replicas = append $replicas (dict "id" $id "link" (print $host ":7000") "raft" (print $host ":7200") "admin" (print $host ":9000") "data_directory" "/var/lib/pulse/data/replica") -}}
  {{- end -}}
  {{- $shards = append $shards (dict "replicas" $replicas) -}}
{{- end -}}
{{- $store := dict "shards" $shards "allow_creation" false "sync_record_directory" "/var/lib/pulse/records" -}}
{{- $tls := dict "certificate" "/etc/pulse/tls/tls.crt" "private_key" "/etc/pulse/tls/tls.key" "trusted_certificates" "/etc/pulse/tls/ca.crt" -}}
{{- mergeOverwrite (deepCopy .Values.config) (dict "name" .Release.Name "services" $services "store" $store "security" (dict "tls" $tls)) | toYaml -}}
{{- end -}}

{{- define "pulse.renderLabels" -}}
app.kubernetes.io/name: pulse-cache
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .component | quote }}
{{- if hasKey . "shard" }}
pulse-cache/shard: {{ .shard | quote }}
{{- end }}
{{- end -}}

{{/* Most fields of the cluster file are read only at the start, so a change replaces the pods. */}}
{{- define "pulse.renderPodAnnotations" -}}
pulse-cache/cluster-file-checksum: {{ include "pulse.renderClusterFile" . | sha256sum | quote }}
{{- end -}}

{{- define "pulse.renderPodFields" -}}
serviceAccountName: {{ .Release.Name }}-pulse
# Only the container of Pulse Cache mounts the token, and not an application beside it.
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
  - {name: config, configMap: {name: {{ .Release.Name }}-cluster}}
  - {name: tls, secret: {secretName: {{ required "tlsSecret is required" .Values.tlsSecret | quote }}, defaultMode: 288}} # 0440
  - {name: tmp, emptyDir: {}}
  - name: token
    projected:
      sources:
        - serviceAccountToken: {path: token}
        - configMap: {name: kube-root-ca.crt}
{{- end -}}

{{- define "pulse.renderSecurityContext" -}}
{allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end -}}

{{/* The application beside a sidecar. Its own fields replace the defaults. */}}
{{- define "pulse.renderApplication" -}}
{{- $defaults := dict "name" "application" "securityContext" (include "pulse.renderSecurityContext" . | fromYaml) -}}
{{- /* Meanwhile, the sidecar moves its callers to other pods. */ -}}
{{- $_ := set $defaults "lifecycle" (dict "preStop" (dict "sleep" (dict "seconds" .deregistrationSeconds))) -}}
{{- mergeOverwrite $defaults .application | toJson -}}
{{- end -}}

{{/* Ends with the list volumeMounts, which the caller may extend. */}}
{{- define "pulse.renderContainerFields" -}}
image: {{ .settings.image | default .root.Values.image | required "image is required" | quote }}
resources: {{ toJson .settings.resources }}
securityContext: {{ include "pulse.renderSecurityContext" . }}
startupProbe:
  httpGet: {path: /healthz, port: admin, scheme: HTTPS}
  periodSeconds: 2
  timeoutSeconds: 2
  failureThreshold: 300
livenessProbe:
  httpGet: {path: /healthz, port: admin, scheme: HTTPS}
  timeoutSeconds: 5
  failureThreshold: 6
readinessProbe:
  httpGet: {path: /readyz, port: admin, scheme: HTTPS}
  periodSeconds: 2
  timeoutSeconds: 2
volumeMounts:
  - {name: config, mountPath: /etc/pulse/config, readOnly: true}
  - {name: tls, mountPath: /etc/pulse/tls, readOnly: true}
  - {name: token, mountPath: /var/run/secrets/kubernetes.io/serviceaccount, readOnly: true}
  - {name: tmp, mountPath: /tmp}
{{- end -}}

{{/* The API server resets a count that its only owner removes to 1. Scaling makes another its owner. */}}
{{- define "pulse.checkCountOwner" }}
{{- $deployment := lookup "apps/v1" "Deployment" .namespace .name }}
{{- if and $deployment (not (lookup "autoscaling/v2" "HorizontalPodAutoscaler" .namespace .name)) }}
{{- $isScaled := false }}
{{- range $deployment.metadata.managedFields }}
{{- $isScaled = or $isScaled (eq (default "" .subresource) "scale") }}
{{- end }}
{{- if and (not $isScaled) (gt (int $deployment.spec.replicas) 1) }}
{{- fail (printf "Adding maxReplicas would delete all but one pod of %s. First run: kubectl scale --namespace=%s deployment/%s --replicas=%d" .name .namespace .name (add1 $deployment.spec.replicas)) }}
{{- end }}
{{- end }}
{{- end }}
