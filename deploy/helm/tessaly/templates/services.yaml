apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.gateway.service.annotations }}
spec:
  type: {{ .Values.gateway.service.type }}
  selector: {{ include "tessaly.renderLabels" (dict "root" .) | fromJson | merge (dict "tessaly/role" "gateway") | toJson }}
  ports:
    - {name: grpc, port: 7400}
    - {name: https, port: 7401}
{{- include "tessaly.renderNodeService" . }}
---
# The seed of the edge gateways. The name of the Service above also resolves to the admin and agent pods.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-stores
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ include "tessaly.renderLabels" (dict "root" .) | fromJson | merge (dict "tessaly/role" "store") | toJson }}
  ports:
    - {name: node, port: 7402}
