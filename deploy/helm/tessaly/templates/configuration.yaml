{{- $stores := include "tessaly.listPods" (dict "root" . "component" "store") | fromJson }}
{{- $gateways := include "tessaly.listPods" (dict "root" . "component" "gateway") | fromJson }}
{{- range $component := list "store" "gateway" }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $.Release.Name }}-{{ $component }}
data:
  deny-list.txt: {{ join "\n" $.Values.tls.denyList | quote }}
  node.toml: |
    {{- include "tessaly.renderNodeConfig" (dict "root" $ "component" $component) | nindent 4 }}

    [peers]
    {{- range keys $stores $gateways | sortAlpha }}
    {{ . }} = "{{ . }}.{{ include "tessaly.renderNodeDomain" $ }}:7402"
    {{- end }}
{{- end }}
