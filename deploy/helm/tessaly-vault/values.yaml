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

# The release of the chart tessaly.
live:
  release: tessaly
  namespace: tessaly
  # The ConfigMap in the vault's namespace whose key ca.crt is the live CA.
  caConfigMap: live-ca

vault:
  # The Secret with each copy's keyring, under the key ZONE.json, with the zone's name. A pod mounts only its own.
  keysSecret: vault-keys
  # A Secret to mount at /etc/tessaly, for storage.s3.credentials_file and storage.s3.ca_file.
  s3Secret: ""
  storage: 500Gi
  # The class needs volumeBindingMode: WaitForFirstConsumer. "" selects the default class.
  storageClassName: ""
  resources:
    requests: {cpu: 2, memory: 4Gi}
    limits: {memory: 4Gi}
  nodeSelector: {}
  tolerations: []
  # Further keys of docs/vault.md, such as `retention: 720h`. A string may contain ${TESSALY_ZONE}.
  settings: {}
