{{- if .Values.agent.enabled }}
{{- $name := print .Release.Name "-agent" }}
{{- $gateways := include "tessaly.listPods" (dict "root" . "component" "gateway") | fromJson }}
{{- include "tessaly.renderCertificate" (dict "root" . "name" $name "role" "client" "query" "scope=tessaly:check") }}
{{- include "tessaly.renderProfile" (dict "root" . "name" $name "zone" "${TESSALY_ZONE}" "servers" $gateways) }}
{{- range $zone := include "tessaly.listZones" . | splitList " " }}
{{- $arguments := dict "root" $ "component" "agent" "zone" $zone }}
{{- $labels := include "tessaly.renderLabels" $arguments }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ $name }}-{{ $zone }}
  labels: {{ $labels }}
spec:
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      {{- include "tessaly.renderPodDefaults" $ | nindent 6 }}
      {{- include "tessaly.renderPlacement" $arguments | nindent 6 }}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      containers:
        - name: agent
          {{- include "tessaly.renderContainerDefaults" $ | nindent 10 }}
          args: [agent, --config, /etc/tessaly/client.toml, --listen, "127.0.0.1:{{ $.Values.agent.port }}", --json]
          env:
            - {name: TESSALY_ZONE, value: {{ quote $zone }}}
          resources: {{ toJson $.Values.agent.resources }}
          livenessProbe:
            httpGet: {host: 127.0.0.1, port: {{ $.Values.agent.port }}, path: /livez}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {host: 127.0.0.1, port: {{ $.Values.agent.port }}, path: /readyz}
            timeoutSeconds: 3
          volumeMounts:
            - {name: config, mountPath: /etc/tessaly, readOnly: true}
      volumes:
        {{- include "tessaly.renderProfileVolume" $name | nindent 8 }}
{{- end }}
{{- end }}
