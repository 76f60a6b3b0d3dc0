# Lets a request reach the application only with a valid token. Change the addresses, and add TLS to the
# listener before it leaves the loopback interface.
# This file is validated against Envoy's published API types. It has not been run with an Envoy binary.
static_resources:
  listeners:
    - name: application
      address: {socket_address: {address: 127.0.0.1, port_value: 8000}}
      filter_chains:
        - filters:
            - name: envoy.filters.network.http_connection_manager
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
                stat_prefix: application
                common_http_protocol_options: {headers_with_underscores_action: DROP_HEADER}
                # The route, and so its requirement, must follow from the path that the application sees.
                normalize_path: true
                merge_slashes: true
                path_with_escaped_slashes_action: UNESCAPE_AND_REDIRECT
                route_config:
                  request_headers_to_remove: [authorization]
                  virtual_hosts:
                    - name: application
                      domains: ["*"]
                      routes:
                        # Normalization keeps a segment that is empty, "." or ".." before a ";" or a space, an encoded
                        # control character, and a character that is encoded twice. An application may resolve them.
                        - match: {safe_regex: {regex: '(?i).*/(\.|%2e){0,2}(;|%3b|%20).*'}}
                          direct_response: {status: 400}
                        - match: {safe_regex: {regex: '(?i).*%([01]|25[2-7])[0-9a-f].*'}}
                          direct_response: {status: 400}
                        # An application that ignores letter case by Unicode rules may read U+0130 and U+0131 as "i".
                        - match: {safe_regex: {regex: '(?i)/adm%c4%b[01]n.*'}}
                          direct_response: {status: 400}

                        # Envoy takes the first match. Add only the routes below /admin here, longer paths first.

                        # Many applications ignore letter case.
                        - match: {prefix: /admin, case_sensitive: false}
                          route: {cluster: application}
                          typed_per_filter_config:
                            envoy.filters.http.ext_authz:
                              "@type": type.googleapis.com/envoy.extensions.filters.http.ext_authz.v3.ExtAuthzPerRoute
                              # The keys are scope, with spaces between several, and audience.
                              check_settings: {context_extensions: {scope: "application:admin"}}

                        # Add all other routes here, where none can replace the requirement for /admin.

                        - {match: {prefix: /}, route: {cluster: application}}
                http_filters:
                  - name: envoy.filters.http.ext_authz
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.ext_authz.v3.ExtAuthz
                      transport_api_version: V3
                      failure_mode_allow: false
                      status_on_error: {code: ServiceUnavailable}
                      # The gateway refuses another spelling of an identity header, such as tessaly.account.
                      allowed_headers: {patterns: [{exact: authorization}, {prefix: tessaly}]}
                      grpc_service:
                        envoy_grpc: {cluster_name: tessaly}
                        # A gateway waits up to 2 s for proof of freshness.
                        timeout: 3s
                  - name: envoy.filters.http.router
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router

  clusters:
    - name: application
      connect_timeout: 1s
      load_assignment:
        cluster_name: application
        endpoints:
          - lb_endpoints:
              - endpoint: {address: {socket_address: {address: 127.0.0.1, port_value: 8080}}}

    - name: tessaly
      connect_timeout: 0.5s
      load_assignment:
        cluster_name: tessaly
        endpoints:
          # The gateways of this zone come first.
          - priority: 0
            lb_endpoints:
              - endpoint: {address: {socket_address: {address: 10.0.1.1, port_value: 7400}}}
          - priority: 1
            lb_endpoints:
              - endpoint: {address: {socket_address: {address: 10.0.2.1, port_value: 7400}}}
              - endpoint: {address: {socket_address: {address: 10.0.3.1, port_value: 7400}}}
      # A refusal is a denial that Envoy does not retry, so only the health check moves traffic away.
      health_checks:
        - grpc_health_check: {}
          interval: 0.5s
          no_traffic_interval: 0.5s
          timeout: 1s
          unhealthy_threshold: 1
          healthy_threshold: 2
      typed_extension_protocol_options:
        envoy.extensions.upstreams.http.v3.HttpProtocolOptions:
          "@type": type.googleapis.com/envoy.extensions.upstreams.http.v3.HttpProtocolOptions
          explicit_http_config: {http2_protocol_options: {}}
      transport_socket:
        name: envoy.transport_sockets.tls
        typed_config:
          "@type": type.googleapis.com/envoy.extensions.transport_sockets.tls.v3.UpstreamTlsContext
          common_tls_context:
            alpn_protocols: [h2]
            tls_params: {tls_minimum_protocol_version: TLSv1_3, tls_maximum_protocol_version: TLSv1_3}
            tls_certificates:
              - certificate_chain: {filename: /etc/tessaly-proxy/client.crt}
                private_key: {filename: /etc/tessaly-proxy/client.key}
            validation_context:
              trusted_ca: {filename: /etc/tessaly-proxy/ca.crt}
              # Every node's certificate has this name, and no client's does.
              match_typed_subject_alt_names:
                - {san_type: DNS, matcher: {exact: localhost}}
