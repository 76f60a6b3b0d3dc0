{{- include "tessaly.validateValues" . }}
{{- if eq .Release.Namespace .Values.live.namespace }}
  {{- fail (printf "namespace=%s equals live.namespace, expected one whose Secrets the live operators cannot read" .Release.Namespace) }}
{{- end }}
