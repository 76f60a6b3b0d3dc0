# Traefik's static configuration. Add TLS to the entry point before it leaves the loopback interface.
global:
  checkNewVersion: false
  sendAnonymousUsage: false

entryPoints:
  web:
    address: 127.0.0.1:8000

providers:
  file:
    filename: /etc/traefik/tessaly.yaml
