# Required: the image of deploy/build-image, with the application's jars.
image: ""
imagePullSecrets: []

# Required: the Secret with tls.crt, tls.key and ca.crt. The certificate must name the cluster, whose
# name is that of the Helm release.
tlsSecret: ""

# The DNS suffix of the Kubernetes cluster.
clusterDomain: cluster.local

# Further fields of the cluster file, such as application.class and security.tls.gateway.
config: {}

store:
  # Replaces the top-level image, so that a deploy of the application does not restart the store.
  image: ""
  # Each shard is a StatefulSet of five replicas. The count cannot change after the installation.
  shards: 1
  # The replicas of a shard are scheduled only if the nodes span this many zones.
  minZones: 3
  storageClassName: ""
  dataSize: 10Gi
  resources:
    requests: {cpu: "1", memory: 4Gi}
    limits: {memory: 4Gi}

# By service name, the fields that differ from serviceDefaults.
services: {}

serviceDefaults:
  # Replaces the top-level image.
  image: ""
  # Whether clients call the service over HTTP.
  entry: false
  replicas: 3
  # If greater than replicas, an autoscaler keeps the CPU usage at half of the request.
  maxReplicas: 0
  # How long a new pod is ready before a deploy stops an old one. After an outage of the API server,
  # callers take up to 32 s to watch it again, and so to learn of the new pod.
  minReadySeconds: 35
  # How long a terminating entry instance, or the application beside a sidecar, keeps serving while
  # balancers and callers leave it. Callers need up to 10 s.
  deregistrationSeconds: 10
  # Of the container of Pulse Cache.
  resources:
    requests: {cpu: "1", memory: 1Gi}
    limits: {memory: 1Gi}
  # A service in another language also sets `sidecar` and, for gRPC, `grpc`, as in the cluster file,
  # and `application`: the fields of its Kubernetes container, such as image, env and resources.

# A PodMonitor and the rules of files/alerts.yaml. It is off by default, because the installation
# fails without the resource definitions of the Prometheus Operator.
monitoring:
  enabled: false
  # The labels by which your Prometheus selects those two objects.
  labels: {}
  # A DNS name in the certificate, which Prometheus verifies. `pulse certificates` includes this one.
  serverName: localhost
