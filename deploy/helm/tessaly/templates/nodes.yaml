{{- range $component := include "tessaly.listComponents" . | splitList " " }}
{{- $values := get $.Values $component }}
{{- $isStore := eq $component "store" }}
{{- include "tessaly.renderDisruptionBudget" (dict "root" $ "component" $component) }}
{{- range $zone := include "tessaly.listZones" $ | splitList " " }}
{{- $arguments := dict "root" $ "component" $component "zone" $zone "readinessPath" (ternary "/readyz" "/readyz/gateway" $isStore) }}
{{- $labels := include "tessaly.renderLabels" $arguments }}
{{- if eq $component "edge" }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $.Release.Name }}-edge-{{ $zone }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ $.Release.Name }}-edge-{{ $zone }}}
  minReplicas: {{ $values.minReplicasPerZone }}
  maxReplicas: {{ $values.maxReplicasPerZone }}
  metrics:
    - type: Resource
      resource: {name: cpu, target: {type: Utilization, averageUtilization: {{ $values.targetCPUUtilization }}}}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $component }}-{{ $zone }}
  labels: {{ $labels }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  {{- if ne $component "edge" }}
  replicas: {{ $values.replicasPerZone }}
  {{- end }}
  # No node is ready before the bootstrap, which needs every node.
  podManagementPolicy: Parallel
  {{- include "tessaly.renderUpdateStrategy" $arguments | nindent 2 }}
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ fromJson $labels | merge (dict "tessaly/role" (ternary "store" "gateway" $isStore)) | toJson }}
      annotations:
        tessaly/config-checksum: {{ include "tessaly.renderNodeConfig" $arguments | sha256sum | quote }}
    spec:
      {{- include "tessaly.renderPodDefaults" $ | nindent 6 }}
      {{- include "tessaly.renderPlacement" $arguments | nindent 6 }}
      terminationGracePeriodSeconds: {{ add $.Values.stopDelaySeconds 40 }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ $labels }}
      containers:
        - name: {{ $component }}
          {{- include "tessaly.renderServerDefaults" $arguments | nindent 10 }}
          args: [serve, --config, /etc/tessaly/node.toml, --json]
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: https, containerPort: 7401}
            - {name: node, containerPort: 7402}
          {{- with $.Values.stopDelaySeconds }}
          lifecycle:
            preStop: {sleep: {seconds: {{ . }}}}
          {{- end }}
          volumeMounts:
            - {name: config, mountPath: /etc/tessaly, readOnly: true}
            - {name: data, mountPath: /var/lib/tessaly}
            - {name: runtime, mountPath: /run/tessaly}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: {{ $.Release.Name }}-{{ $component }}}
              {{- if and $isStore $.Values.vaultCAConfigMap }}
              - configMap:
                  name: {{ quote $.Values.vaultCAConfigMap }}
                  items: [{key: ca.crt, path: vault-ca.crt}]
              {{- end }}
              {{- /* A pod template cannot name a Secret after its pod, so it mounts those of the whole StatefulSet. */}}
              {{- range $name, $podZone := include "tessaly.listPods" $arguments | fromJson }}
              {{- if eq $podZone $zone }}{{ include "tessaly.renderCertificateSource" $name | nindent 14 }}{{ end }}
              {{- end }}
        # The runtime directory proves that the disk is not an older copy only if it is in memory.
        - {name: runtime, emptyDir: {medium: Memory}}
  {{- if $isStore }}
  {{- include "tessaly.renderVolumeClaim" (dict "root" $ "component" $component "name" (print $.Release.Name "-store-" $zone)) | nindent 2 }}
  {{- else }}
        - {name: data, emptyDir: {}}
  {{- end }}
{{- end }}
{{- end }}
