{{/* Both charts use this file. A template with several arguments takes a dict, whose "root" is the chart's context. */}}

{{- define "tessaly.validateValues" -}}
{{- if not (and (kindIs "string" .Values.clusterID) (regexMatch "^[a-z0-9]([a-z0-9._-]{0,61}[a-z0-9])?$" .Values.clusterID)) }}
  {{- fail (printf "clusterID=%s, expected a string of 1 to 63 characters of a-z, 0-9, '.', '_' and '-'" (toJson .Values.clusterID)) }}
{{- end }}
{{- range .Values.zones }}
  {{- if not (and (kindIs "string" .) (regexMatch "^[A-Za-z0-9]([A-Za-z0-9._-]*[A-Za-z0-9])?$" (toString .))) }}
    {{- fail (printf "zone=%s, expected strings that are valid label values" (toJson .)) }}
  {{- end }}
  {{- /* A StatefulSet with a name of over 52 characters is accepted, but cannot create pods. */}}
  {{- if not (regexMatch "^[a-z0-9-]{2,43}$" (print $.Release.Name (include "tessaly.renderZoneName" .))) }}
    {{- fail (printf "release=%s zone=%s, expected a release name without '.', and at most 43 characters together" $.Release.Name .) }}
  {{- end }}
{{- end }}
{{- $zones := include "tessaly.listZones" . | splitList " " }}
{{- if or (lt (len $zones) 3) (ne (len $zones) (len (uniq $zones))) }}
  {{- fail (printf "zones=%v have the names %v, expected at least three zones, each once" .Values.zones $zones) }}
{{- end }}
{{- if not (has (toString .Values.rollingZone) (append .Values.zones "")) }}
  {{- fail (printf "rollingZone=%v, expected one of zones=%v" .Values.rollingZone .Values.zones) }}
{{- end }}
{{- end }}

{{/* The name of a zone in the registry and in objects' names. Argument: its label value. */}}
{{- define "tessaly.renderZoneName" -}}
{{ toString . | lower | replace "." "-" | replace "_" "-" }}
{{- end }}

{{/* The zones' names, separated by spaces. Every template's argument "zone" is one of them. */}}
{{- define "tessaly.listZones" -}}
{{ include "tessaly.renderZoneName" (join " " .Values.zones) }}
{{- end }}

{{/* Arguments: root, component, and optionally zone. */}}
{{- define "tessaly.renderLabels" -}}
{{- $labels := dict "app.kubernetes.io/name" .root.Chart.Name "app.kubernetes.io/instance" .root.Release.Name }}
{{- with .component }}{{ $_ := set $labels "app.kubernetes.io/component" . }}{{ end }}
{{- with .zone }}{{ $_ := set $labels "tessaly/zone" . }}{{ end }}
{{- toJson $labels }}
{{- end }}

{{/* Renders a map as TOML with dotted keys. toToml would turn the integers of a values file into floats. */}}
{{- define "tessaly.renderSettings" -}}
{{- range $key, $value := . }}
{{- if kindIs "map" $value }}
{{- range $innerKey, $innerValue := $value }}{{ include "tessaly.renderSettings" (dict (print $key "." $innerKey) $innerValue) }}{{ end }}
{{- else }}
{{ $key }} = {{ toJson $value }}
{{- end }}
{{- end }}
{{- end }}

{{/* Kubernetes rolls workloads independently, so all zones but one must not roll. Arguments: root, zone. */}}
{{- define "tessaly.renderUpdateStrategy" -}}
updateStrategy:
  type: {{ eq .zone (include "tessaly.renderZoneName" .root.Values.rollingZone) | ternary "RollingUpdate" "OnDelete" }}
{{- end }}

{{- define "tessaly.renderPodDefaults" -}}
automountServiceAccountToken: false
enableServiceLinks: false
{{- with .Values.imagePullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
securityContext:
  runAsNonRoot: true
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "tessaly.renderContainerDefaults" -}}
image: {{ required "image is empty, expected the reference of the image from `make image`" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
terminationMessagePolicy: FallbackToLogsOnError
{{- end }}

{{/* Arguments: root, component, zone. */}}
{{- define "tessaly.renderPlacement" -}}
{{- $values := get .root.Values .component }}
{{- range $label := .root.Values.zones }}
{{- if eq (include "tessaly.renderZoneName" $label) $.zone -}}
nodeSelector: {{ merge (dict "topology.kubernetes.io/zone" $label) $values.nodeSelector | toJson }}
{{- end }}
{{- end }}
{{- with $values.tolerations }}
tolerations: {{ toJson . }}
{{- end }}
{{- end }}

{{/* The container of a node or a vault node. Arguments: root, component, zone, readinessPath. */}}
{{- define "tessaly.renderServerDefaults" -}}
{{ include "tessaly.renderContainerDefaults" .root }}
resources: {{ toJson (get .root.Values .component).resources }}
env:
  - {name: TESSALY_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: TESSALY_ZONE, value: {{ quote .zone }}}
startupProbe:
  httpGet: {scheme: HTTPS, port: 7401, path: /livez}
  periodSeconds: 2
  failureThreshold: 1800
livenessProbe:
  httpGet: {scheme: HTTPS, port: 7401, path: /livez}
  timeoutSeconds: 5
  failureThreshold: 6
readinessProbe:
  httpGet: {scheme: HTTPS, port: 7401, path: {{ .readinessPath }}}
  periodSeconds: 1
  failureThreshold: 2
{{- end }}

{{/* The bytes of a quantity. The API server rewrites one such as 1024Gi as 1Ti, and 1.2Ti in thousandths of a byte. */}}
{{- define "tessaly.countBytes" -}}
{{- $factors := dict "m" 1e-3 "" 1 "k" 1e3 "M" 1e6 "G" 1e9 "T" 1e12 "P" 1e15 "Ki" 0x1p10 "Mi" 0x1p20 "Gi" 0x1p30 "Ti" 0x1p40 "Pi" 0x1p50 }}
{{- $suffix := regexFind "[A-Za-z]*$" (toString .) }}
{{- mulf (trimSuffix $suffix (toString .)) (get $factors $suffix) | ceil | int64 }}
{{- end }}

{{/*
Kubernetes refuses a change of a claim template, but only after Helm has changed other objects. So the rendering fails instead.
Arguments: root, component, and the name of the StatefulSet.
*/}}
{{- define "tessaly.renderVolumeClaim" -}}
{{- $values := get .root.Values .component }}
{{- with lookup "apps/v1" "StatefulSet" .root.Release.Namespace .name }}
  {{- $claim := (first .spec.volumeClaimTemplates).spec }}
  {{- $size := $claim.resources.requests.storage }}
  {{- $class := $claim.storageClassName | default "" }}
  {{- if ne (include "tessaly.countBytes" $size) (include "tessaly.countBytes" $values.storage) }}
    {{- fail (printf "%s.storage=%v, but statefulset=%s has %v. Follow \"Enlarge the volumes\" in docs/kubernetes.md" $.component $values.storage $.name $size) }}
  {{- else if ne $class ($values.storageClassName | default "") }}
    {{- fail (printf "%s.storageClassName=%q, expected %q, because statefulset=%s cannot change it" $.component $values.storageClassName $class $.name) }}
  {{- end }}
{{- end -}}
volumeClaimTemplates:
  - metadata: {name: data}
    spec:
      accessModes: [ReadWriteOnce]
      resources: {requests: {storage: {{ quote $values.storage }}}}
      {{- with $values.storageClassName }}
      storageClassName: {{ quote . }}
      {{- end }}
{{- end }}

{{/* One budget spans the zones, because budgets per zone would allow an eviction in each at once. Arguments: root, component. */}}
{{- define "tessaly.renderDisruptionBudget" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .root.Release.Name }}-{{ .component }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ include "tessaly.renderLabels" . }}
{{- end }}

{{/* The DNS domain of the pods' names. */}}
{{- define "tessaly.renderNodeDomain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "tessaly.renderNodeService" }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  # A node becomes ready only after others have reached it.
  publishNotReadyAddresses: true
  selector: {{ include "tessaly.renderLabels" (dict "root" .) }}
  ports:
    - {name: https, port: 7401, targetPort: https}
{{- end }}

{{/* A source of a projected volume, which puts the Secret NAME-tls into the directory NAME. Argument: NAME. */}}
{{- define "tessaly.renderCertificateSource" -}}
- secret:
    name: {{ . }}-tls
    items:
      - {key: tls.crt, path: {{ . }}/tls.crt}
      - {key: tls.key, path: {{ . }}/tls.key}
      - {key: ca.crt, path: {{ . }}/ca.crt}
{{- end }}

{{- define "tessaly.renderAuthority" }}
{{- if and .Values.tls.certManager (not .Values.tls.issuerRef) }}
---
apiVersion: cert-manager.io/v1
kind: Issuer
metadata:
  name: {{ .Release.Name }}-self-signed
spec:
  selfSigned: {}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: {{ .Release.Name }}-ca
spec:
  secretName: {{ .Release.Name }}-ca
  isCA: true
  commonName: {{ .Chart.Name }} CA
  duration: 87600h
  # The key stays, so that certificates from before and after a renewal of the CA accept each other.
  privateKey: {algorithm: ECDSA, size: 256, rotationPolicy: Never}
  issuerRef: {name: {{ .Release.Name }}-self-signed}
---
apiVersion: cert-manager.io/v1
kind: Issuer
metadata:
  name: {{ .Release.Name }}-ca
spec:
  ca: {secretName: {{ .Release.Name }}-ca}
{{- end }}
{{- end }}

{{/* Arguments: root, name, role, optionally the URI's query, and dnsNames for a server. */}}
{{- define "tessaly.renderCertificate" }}
{{- if .root.Values.tls.certManager }}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: {{ .name }}
spec:
  secretName: {{ .name }}-tls
  commonName: {{ .name }}
  uris: ["tessaly://{{ .root.Values.clusterID }}/{{ .role }}/{{ .name }}{{ with .query }}?{{ . }}{{ end }}"]
  {{- with .dnsNames }}
  dnsNames: {{ toJson . }}
  {{- end }}
  usages: [digital signature, client auth{{ if .dnsNames }}, server auth{{ end }}]
  duration: {{ quote .root.Values.tls.duration }}
  privateKey: {algorithm: ECDSA, size: 256, rotationPolicy: Always}
  issuerRef: {{ .root.Values.tls.issuerRef | default (dict "name" (print .root.Release.Name "-ca")) | toJson }}
{{- end }}
{{- end }}

{{/* The ConfigMap NAME with a client profile. Arguments: root, name, and servers, which maps pod names to zones. */}}
{{- define "tessaly.renderProfile" }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .name }}
data:
  client.toml: |
    {{- with .zone }}
    zone = {{ quote . }}
    {{- end }}
    ca_file = "{{ .name }}/ca.crt"
    certificate_file = "{{ .name }}/tls.crt"
    key_file = "{{ .name }}/tls.key"
    endpoints = [
    {{- range $name, $zone := .servers }}
      {address = "{{ $name }}.{{ include "tessaly.renderNodeDomain" $.root }}:7400", zone = "{{ $zone }}"},
    {{- end }}
    ]
{{- end }}

{{/* The volume with the profile and the certificate NAME. Argument: NAME. */}}
{{- define "tessaly.renderProfileVolume" -}}
- name: config
  projected:
    defaultMode: 0440
    sources:
      - configMap: {name: {{ . }}}
      {{- include "tessaly.renderCertificateSource" . | nindent 6 }}
{{- end }}

{{/* An idle pod with an operator's profile, for `kubectl exec`. Arguments: root, role, profileVariable, servers. */}}
{{- define "tessaly.renderAdminPod" }}
{{- $name := print .root.Release.Name "-admin" }}
{{- $labels := include "tessaly.renderLabels" (dict "root" .root "component" "admin") }}
{{- include "tessaly.renderCertificate" (dict "root" .root "name" $name "role" .role) }}
{{- include "tessaly.renderProfile" (dict "root" .root "name" $name "servers" .servers) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      {{- include "tessaly.renderPodDefaults" .root | nindent 6 }}
      containers:
        - name: admin
          {{- include "tessaly.renderContainerDefaults" .root | nindent 10 }}
          command: [/bin/pause]
          env:
            - {name: {{ .profileVariable }}, value: /etc/tessaly/client.toml}
          resources:
            requests: {cpu: 10m, memory: 64Mi}
          volumeMounts:
            - {name: config, mountPath: /etc/tessaly, readOnly: true}
      volumes:
        {{- include "tessaly.renderProfileVolume" $name | nindent 8 }}
{{- end }}
