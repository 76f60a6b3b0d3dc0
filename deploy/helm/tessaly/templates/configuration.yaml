{{- $stores := include "tessaly.listPods" (dict "root" . "component" "store") | fromJson }}
{{- $gateways := include "tessaly.listPods" (dict "root" . "component" "gateway") | fromJson }}
{{- range $component := include "tessaly.listComponents" . | splitList " " }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $.Release.Name }}-{{ $component }}
data:
  deny-list.txt: {{ join "\n" $.Values.tls.denyList | quote }}
  node.toml: |
    {{- include "tessaly.renderNodeConfig" (dict "root" $ "component" $component) | nindent 4 }}
    {{- if ne $component "edge" }}

    [peers]
    {{- range keys $stores $gateways | sortAlpha }}
    {{ . }} = "{{ . }}.{{ include "tessaly.renderNodeDomain" $ }}:7402"
    {{- end }}
    {{- end }}
{{- end }}
