# Sends the requests of one routing key to one gateway. See README.md. Not tested with Envoy itself.
static_resources:
  listeners:
    - address: {socket_address: {address: 127.0.0.1, port_value: 8080}}
      filter_chains:
        - filters:
            - name: envoy.filters.network.http_connection_manager
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
                stat_prefix: ingress
                via: 1.1 envoy
                http_filters:
                  - name: envoy.filters.http.router
                    typed_config: {"@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router}
                route_config:
                  virtual_hosts:
                    - name: gateways
                      domains: ["*"]
                      # Only a request that was never sent is repeated: a write may have taken effect.
                      retry_policy:
                        retry_on: connect-failure
                        num_retries: 2
                        host_selection_retry_max_attempts: 3
                        retry_host_predicate:
                          - name: envoy.retry_host_predicates.previous_hosts
                            typed_config: {"@type": type.googleapis.com/envoy.extensions.retry.host.previous_hosts.v3.PreviousHostsPredicate}
                      routes:
                        # The Pulse-Routing-Key header, or else the value of the first query parameter.
                        - match:
                            prefix: /
                            headers: [{name: ":path", string_match: {safe_regex: {regex: '[^?]*\?[^=&]*=[^&]+.*'}}}]
                          route:
                            cluster: gateways
                            hash_policy:
                              - {header: {header_name: pulse-routing-key}, terminal: true}
                              - header:
                                  header_name: ":path"
                                  regex_rewrite: {pattern: {regex: '^[^?]*\?[^=&]*=([^&]+).*$'}, substitution: '\1'}
                        # Without a key, Envoy chooses a random gateway.
                        - match: {prefix: /}
                          route:
                            cluster: gateways
                            hash_policy: [{header: {header_name: pulse-routing-key}}]
  clusters:
    - name: gateways
      connect_timeout: 1s
      # For least requests, replace the next two lines by lb_policy: LEAST_REQUEST.
      lb_policy: RING_HASH
      ring_hash_lb_config: {minimum_ring_size: 65536}
      health_checks:
        - {timeout: 1s, interval: 0.25s, unhealthy_threshold: 1, healthy_threshold: 1, http_health_check: {path: /readyz, host: localhost}}
      load_assignment:
        cluster_name: gateways
        endpoints:
          - lb_endpoints:
              - endpoint: {address: {socket_address: {address: 127.0.0.1, port_value: 8081}}, health_check_config: {port_value: 9081}}
              - endpoint: {address: {socket_address: {address: 127.0.0.1, port_value: 8082}}, health_check_config: {port_value: 9082}}
              - endpoint: {address: {socket_address: {address: 127.0.0.1, port_value: 8083}}, health_check_config: {port_value: 9083}}
