{{- include "tessaly.validateValues" . }}
