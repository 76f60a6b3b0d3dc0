# Lets a request reach the application only with a valid token.
http:
  routers:
    application:
      rule: PathPrefix(`/`)
      middlewares: [tessaly, remove-token]
      service: application

  middlewares:
    tessaly:
      forwardAuth:
        # ForwardAuth has one address and does not retry. For failover, name a TCP load balancer that probes
        # /readyz. Never add trust_send_time: Traefik cannot set the send time, so it would be the end user's.
        address: https://10.0.1.1:7401/v1/auth
        trustForwardHeader: false
        authRequestHeaders: [Authorization]
        # These replace the end user's headers of the same names.
        authResponseHeaders: [Tessaly-Account, Tessaly-Account-Uid, Tessaly-Scopes, Tessaly-Audiences]
        tls:
          ca: /etc/tessaly-proxy/ca.crt
          cert: /etc/tessaly-proxy/client.crt
          key: /etc/tessaly-proxy/client.key
    remove-token:
      headers:
        customRequestHeaders:
          Authorization: ""

  services:
    application:
      loadBalancer:
        servers:
          - url: http://127.0.0.1:8080
