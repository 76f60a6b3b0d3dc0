{{- $gateways := include "tessaly.listPods" (dict "root" . "component" "gateway") | fromJson }}
{{- include "tessaly.renderAdminPod" (dict "root" . "role" "operator" "profileVariable" "TESSALY_CONFIG" "servers" $gateways) }}
