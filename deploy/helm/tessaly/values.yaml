# docs/kubernetes.md is the guide.

# Required, and equal in both charts. Every certificate carries it.
clusterID: ""
# Required: at least three values of the machines' label topology.kubernetes.io/zone.
zones: []
# Required: where you pushed the result of `make image`.
image: ""
imagePullSecrets: []
clusterDomain: cluster.local

# The only zone whose nodes an upgrade restarts. Pass it with --set, for one zone after another.
rollingZone: ""

tls:
  # With false, create the Secrets NAME-tls yourself, with the keys tls.crt, tls.key and ca.crt.
  certManager: true
  # An existing issuer, instead of a new CA in this namespace. The two charts must not share a CA.
  issuerRef: {}
  duration: 2160h
  # Certificates to reject, as serial:HEX or key-sha256:HEX. A change needs no restart.
  denyList: []

# How long a pod keeps serving after its deletion. Load balancers stop using it meanwhile, and DNS caches learn the
# address of the pod that was replaced before it. Keep it at the TTL of the cluster's DNS or above.
stopDelaySeconds: 30

# The ConfigMap whose key ca.crt is the vault's CA. With "", the cluster has no vault and can never be restored.
vaultCAConfigMap: vault-ca

store:
  replicasPerZone: 2
  storage: 100Gi
  # The class needs volumeBindingMode: WaitForFirstConsumer. "" selects the default class.
  storageClassName: ""
  resources:
    requests: {cpu: 2, memory: 4Gi}
    limits: {memory: 4Gi}
  nodeSelector: {}
  tolerations: []
  # Further keys of docs/configuration.md, such as `store.block_cache_size: 1GiB`.
  settings: {}

gateway:
  # These gateways also serve operators. A change needs `tessaly cluster add-node` or `remove-node`, so scale `edge` instead.
  replicasPerZone: 1
  resources:
    requests: {cpu: 4, memory: 4Gi}
    # The index may take half of this.
    limits: {memory: 4Gi}
  nodeSelector: {}
  tolerations: []
  settings: {}
  service:
    type: ClusterIP
    annotations: {}
  # Further names for the gateways' certificates, such as a load balancer's.
  dnsNames: []

# Autoscaled gateways, which join and leave by themselves. They need a metrics server, and are off while maxReplicasPerZone is 0.
edge:
  minReplicasPerZone: 1
  maxReplicasPerZone: 0
  # In percent of the CPU request. At 50, two zones can take the load of a third.
  targetCPUUtilization: 50
  resources:
    requests: {cpu: 4, memory: 4Gi}
    # The index may take half of this.
    limits: {memory: 4Gi}
  nodeSelector: {}
  tolerations: []
  settings: {}

agent:
  # Runs an agent on each machine's loopback address. It is off because only callers in the host's network can use it,
  # and because hostNetwork needs the Pod Security level "privileged".
  enabled: false
  port: 7410
  resources:
    requests: {cpu: 100m, memory: 256Mi}
    limits: {memory: 512Mi}
  nodeSelector: {}
  tolerations: []
