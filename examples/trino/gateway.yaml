serverConfig:
  node.environment: example
  http-server.http.port: 8080
  router.http-client.key-store-path: tls/caller.pem
  router.http-client.trust-store-path: tls/authority.pem
  # Above the router's max_wait_s and --patience together.
  router.http-client.request-timeout: 30s
  router.http-client.idle-timeout: 30s
  # A statement has one of each while it waits at the router, which lets 1,000 wait for their turn and more for room.
  router.http-client.max-connections-per-server: 2000
  http-server.threads.max: 2200

dataStore:
  jdbcUrl: jdbc:postgresql://localhost:5432/postgres
  user: gateway
  password: ${ENV:GATEWAY_DATABASE_PASSWORD}
  driver: org.postgresql.Driver

routing:
  # The gateway falls back to this group, so it must never have a cluster.
  defaultRoutingGroup: nowhere

requestAnalyzerConfig:
  analyzeRequest: true

routingRules:
  rulesEngineEnabled: true
  rulesType: EXTERNAL
  rulesExternalConfiguration:
    # The parameter says that Authorization is not excluded below, so the router can have Trino check it before admission.
    urlPath: https://localhost:7450/route?credentials=passed
    propagateErrors: true
    # The gateway copies the client's other headers to the router, and compares these names by case.
    # Without content-length, its call fails for every client that speaks HTTP/2.
    excludeHeaders: [Host, host, Cookie, cookie, X-Trino-Extra-Credential,
                     x-trino-extra-credential, Transfer-Encoding, transfer-encoding, Expect, expect, content-length]

monitor:
  taskDelay: 5s
