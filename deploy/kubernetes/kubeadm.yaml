# The flags of kube-apiserver. Without kubeadm, pass each as --NAME=VALUE.
apiVersion: kubeadm.k8s.io/v1beta4
kind: ClusterConfiguration
apiServer:
  extraArgs:
    - {name: authentication-token-webhook-config-file, value: /etc/tessaly-proxy/webhook.kubeconfig}
    - {name: authentication-token-webhook-version, value: v1}
    # The default accepts a revoked token for 2 minutes. A second cache of 10 s has no flag.
    - {name: authentication-token-webhook-cache-ttl, value: 0s}
  extraVolumes:
    - {name: tessaly, hostPath: /etc/tessaly-proxy, mountPath: /etc/tessaly-proxy, readOnly: true, pathType: Directory}
