{{- include "tessaly.renderAuthority" . }}
{{- $service := printf "%s.%s.svc" .Release.Name .Release.Namespace }}
{{- $serviceNames := concat (list $service (print $service "." .Values.clusterDomain)) .Values.gateway.dnsNames }}
{{- range $component, $sharedNames := dict "store" list "gateway" $serviceNames "edge" $serviceNames }}
  {{- range $name, $_ := include "tessaly.listPods" (dict "root" $ "component" $component) | fromJson }}
    {{- $dnsNames := prepend $sharedNames (print $name "." (include "tessaly.renderNodeDomain" $)) }}
    {{- include "tessaly.renderCertificate" (dict "root" $ "name" $name "role" (eq $component "edge" | ternary "gateway" "node") "dnsNames" $dnsNames) }}
  {{- end }}
{{- end }}
