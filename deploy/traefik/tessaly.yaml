# Lets a request reach the application only with a valid token.
http:
  routers:
    # These two have the lowest priorities, so every router that you add takes precedence. With the middleware tessaly or remove-token
    # it refuses /admin, so a Host rule needs "&& !PathRegexp(`(?i)^/admin`)". A router below /admin uses remove-admin-token.
    application:
      rule: PathPrefix(`/`)
      priority: 1
      middlewares: [tessaly, remove-token]
      service: application
    administration:
      # Many applications ignore letter case.
      rule: PathRegexp(`(?i)^/admin`)
      priority: 2
      middlewares: [tessaly-admin, remove-admin-token]
      service: application
    # The application must not read the path as another route than Traefik does. So these are refused: an encoded slash, a backslash,
    # a control character, a character that is encoded twice, and a segment that is empty, "." or "..", also before a ";" or a space.
    # So is /admin with U+0130 or U+0131, which an application that ignores letter case by Unicode rules may read as "i".
    ambiguous-path:
      rule: 'PathRegexp(`(?i)%2f|%5c|[\\\x00-\x1f]|%([01]|25[2-7])[0-9a-f]|/\.{0,2}(/|;|%3b|\x20|%20)|/\.\.?$|^/adm([\x{130}\x{131}]|%c4%b[01])n`)'
      priority: 1000000
      middlewares: [refuse]
      service: application

  middlewares:
    tessaly:
      chain: {middlewares: [check-token, refuse-admin-path]}
    check-token:
      forwardAuth: &forward-auth
        # ForwardAuth has one address and does not retry. For failover, name the listener of ../haproxy/haproxy.cfg.
        # Never add trust_send_time: Traefik cannot set the send time, so it would be the end user's.
        address: https://10.0.1.1:7401/v1/auth
        trustForwardHeader: false
        # These replace the end user's headers of the same names. Set no authRequestHeaders: the gateway must see
        # every header to refuse another spelling of these, such as Tessaly_Account.
        authResponseHeaders: [Tessaly-Account, Tessaly-Account-Uid, Tessaly-Scopes, Tessaly-Audiences, Tessaly-Token-Id]
        tls:
          ca: /etc/tessaly-proxy/ca.crt
          cert: /etc/tessaly-proxy/client.crt
          key: /etc/tessaly-proxy/client.key
    # One middleware per requirement: scope=S for every scope, and at most one audience=A.
    tessaly-admin:
      forwardAuth:
        <<: *forward-auth
        address: https://10.0.1.1:7401/v1/auth?scope=application:admin
    # No client has this address.
    refuse:
      ipAllowList:
        sourceRange: [0.0.0.0/32]
        rejectStatusCode: 400
    # A redirect is the only refusal that a middleware can base on the path. The router ambiguous-path refuses its target.
    refuse-admin-path:
      redirectRegex:
        regex: '(?i)^(https?://[^/]*)/admin.*'
        replacement: '${1}/;the-matching-router-must-exclude-admin-paths'
    remove-token:
      chain: {middlewares: [refuse-admin-path, remove-admin-token]}
    remove-admin-token:
      headers:
        customRequestHeaders:
          Authorization: ""

  services:
    application:
      loadBalancer:
        servers:
          - url: http://127.0.0.1:8080
