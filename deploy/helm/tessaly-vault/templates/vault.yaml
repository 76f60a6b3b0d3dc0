{{- define "tessaly.renderVaultConfig" -}}
name = "${TESSALY_NAME}"
data_directory = "/var/lib/tessaly/data"
listen.grpc_address = ":7400"
listen.http_address = ":7401"
tls.certificate_file = "${TESSALY_NAME}/tls.crt"
tls.key_file = "${TESSALY_NAME}/tls.key"
tls.vault_ca_file = "${TESSALY_NAME}/ca.crt"
{{- include "tessaly.renderSettings" .Values.vault.settings }}
nodes = [
{{- range include "tessaly.listZones" . | splitList " " }}
  {{- $name := printf "%s-%s-0" $.Release.Name . }}
  {name = "{{ $name }}", zone = "{{ . }}", address = "{{ $name }}.{{ include "tessaly.renderNodeDomain" $ }}:7400"},
{{- end }}
]

[stores]
{{- range include "tessaly.listZones" . | splitList " " }}
{{- $name := printf "%s-store-%s-0" $.Values.live.release . }}
{{ $name }} = "{{ $name }}.{{ $.Values.live.release }}-nodes.{{ $.Values.live.namespace }}.svc.{{ $.Values.clusterDomain }}:7402"
{{- end }}
{{- end -}}

apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  deny-list.txt: {{ join "\n" .Values.tls.denyList | quote }}
  vault.toml: |
    {{- include "tessaly.renderVaultConfig" . | nindent 4 }}
{{- include "tessaly.renderAuthority" . }}
{{- include "tessaly.renderNodeService" . }}
{{- include "tessaly.renderDisruptionBudget" (dict "root" . "component" "vault") }}
{{- $servers := dict }}
{{- range $zone := include "tessaly.listZones" . | splitList " " }}
{{- $name := printf "%s-%s-0" $.Release.Name $zone }}
{{- $_ := set $servers $name $zone }}
{{- $arguments := dict "root" $ "component" "vault" "zone" $zone "readinessPath" "/readyz" }}
{{- $labels := include "tessaly.renderLabels" $arguments }}
{{- $dnsNames := list (print $name "." (include "tessaly.renderNodeDomain" $)) }}
{{- include "tessaly.renderCertificate" (dict "root" $ "name" $name "role" "vault-node" "query" (print "copy=" $zone) "dnsNames" $dnsNames) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $zone }}
  labels: {{ $labels }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: 1
  # With OrderedReady, an upgrade would never replace a pod that is not ready.
  podManagementPolicy: Parallel
  {{- include "tessaly.renderUpdateStrategy" $arguments | nindent 2 }}
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations:
        tessaly/config-checksum: {{ include "tessaly.renderVaultConfig" $ | sha256sum | quote }}
    spec:
      {{- include "tessaly.renderPodDefaults" $ | nindent 6 }}
      {{- include "tessaly.renderPlacement" $arguments | nindent 6 }}
      terminationGracePeriodSeconds: 90
      containers:
        - name: vault
          {{- include "tessaly.renderServerDefaults" $arguments | nindent 10 }}
          args: [vault, serve, --config, /etc/tessaly/vault.toml, --json]
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: https, containerPort: 7401}
          volumeMounts:
            - {name: config, mountPath: /etc/tessaly, readOnly: true}
            - {name: data, mountPath: /var/lib/tessaly}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: {{ $.Release.Name }}}
              - configMap:
                  name: {{ quote $.Values.live.caConfigMap }}
                  items: [{key: ca.crt, path: live-ca.crt}]
              - secret:
                  name: {{ quote $.Values.vault.keysSecret }}
                  items: [{key: {{ $zone }}.json, path: keys.json}]
              {{- with $.Values.vault.s3Secret }}
              - secret: {name: {{ quote . }}}
              {{- end }}
              {{- include "tessaly.renderCertificateSource" $name | nindent 14 }}
  {{- include "tessaly.renderVolumeClaim" (dict "root" $ "component" "vault" "name" (print $.Release.Name "-" $zone)) | nindent 2 }}
{{- end }}
{{- include "tessaly.renderAdminPod" (dict "root" . "role" "vault-operator" "profileVariable" "TESSALY_VAULT_CONFIG" "servers" $servers) }}
