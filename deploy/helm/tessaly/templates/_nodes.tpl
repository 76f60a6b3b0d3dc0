{{/* A JSON object that maps a component's possible pod names to their zones. Arguments: root, component. */}}
{{- define "tessaly.listPods" -}}
{{- $pods := dict }}
{{- $values := get .root.Values .component }}
{{- $replicaCount := int $values.replicasPerZone }}
{{- if eq .component "edge" }}
  {{- $replicaCount = int $values.maxReplicasPerZone }}
  {{- if and $replicaCount (or (lt (int $values.minReplicasPerZone) 1) (gt (int $values.minReplicasPerZone) $replicaCount)) }}
    {{- fail (printf "edge.minReplicasPerZone=%v, expected 1 to edge.maxReplicasPerZone=%d" $values.minReplicasPerZone $replicaCount) }}
  {{- end }}
{{- else if lt $replicaCount 1 }}
  {{- fail (printf "%s.replicasPerZone=%d, expected at least 1" .component $replicaCount) }}
{{- end }}
{{- range $zone := include "tessaly.listZones" .root | splitList " " }}
  {{- range until $replicaCount }}
    {{- $_ := set $pods (printf "%s-%s-%s-%d" $.root.Release.Name $.component $zone .) $zone }}
  {{- end }}
{{- end }}
{{- toJson $pods }}
{{- end }}

{{/* The components that have nodes, separated by spaces. */}}
{{- define "tessaly.listComponents" -}}
store gateway{{ if int .Values.edge.maxReplicasPerZone }} edge{{ end }}
{{- end }}

{{/* A node's file without its peers. Arguments: root, component. */}}
{{- define "tessaly.renderNodeConfig" -}}
{{- $domain := include "tessaly.renderNodeDomain" .root -}}
name = "${TESSALY_NAME}"
zone = "${TESSALY_ZONE}"
roles = ["{{ eq .component "store" | ternary "store" "gateway" }}"]
data_directory = "/var/lib/tessaly/data"
runtime_directory = "/run/tessaly/node"
listen.grpc_address = ":7400"
listen.http_address = ":7401"
listen.node_address = ":7402"
advertise.grpc_address = "${TESSALY_NAME}.{{ $domain }}:7400"
advertise.http_address = "${TESSALY_NAME}.{{ $domain }}:7401"
advertise.node_address = "${TESSALY_NAME}.{{ $domain }}:7402"
tls.certificate_file = "${TESSALY_NAME}/tls.crt"
tls.key_file = "${TESSALY_NAME}/tls.key"
tls.ca_file = "${TESSALY_NAME}/ca.crt"
tls.deny_list_file = "deny-list.txt"
{{- if eq .component "edge" }}
seeds = ["{{ .root.Release.Name }}-stores.{{ .root.Release.Namespace }}.svc.{{ .root.Values.clusterDomain }}:7402"]
{{- end }}
{{- if and (eq .component "store") .root.Values.vaultCAConfigMap }}
tls.vault_ca_file = "vault-ca.crt"
vault.expected = true
{{- end }}
{{- include "tessaly.renderSettings" (get .root.Values .component).settings }}
{{- end }}
