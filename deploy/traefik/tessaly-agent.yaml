# Lets a request reach the application only with a valid token, which the agent on this host checks.
http:
  routers:
    application:
      rule: PathPrefix(`/`)
      middlewares: [tessaly, remove-token]
      service: application
    administration:
      rule: PathPrefix(`/admin`)
      middlewares: [tessaly-admin, remove-token]
      service: application

  middlewares:
    tessaly:
      forwardAuth: &forward-auth
        address: http://127.0.0.1:7410/v1/auth
        trustForwardHeader: false
        # These replace the end user's headers of the same names. Set no authRequestHeaders: the agent must see
        # every header to refuse another spelling of these, such as Tessaly_Account.
        authResponseHeaders: [Tessaly-Account, Tessaly-Account-Uid, Tessaly-Scopes, Tessaly-Audiences]
    # One middleware per requirement: scope=S for every scope, and at most one audience=A.
    tessaly-admin:
      forwardAuth:
        <<: *forward-auth
        address: http://127.0.0.1:7410/v1/auth?scope=application:admin
    remove-token:
      headers:
        customRequestHeaders:
          Authorization: ""

  services:
    application:
      loadBalancer:
        servers:
          - url: http://127.0.0.1:8080
