listen: 127.0.0.1:7450
security: {authority: tls/authority.pem, certificate: tls/router.pem, key: tls/router.key}
catalog: catalog.yaml
gateway: {url: "http://localhost:8080"}
clusters:
  - {site: fra, url: "http://localhost:8081"}
  - {site: iad, url: "http://localhost:8082"}
# Every catalog of Trino's. Those that reach the same tables share a list, as in [[hive, iceberg], [postgresql]].
# Then the tables that you know to share no files with a more restricted one. Those of tpch have no files at all.
residency: {metastores: [[tpch]], own_storage: [tpch.*]}
# Above the coordinators' query.max-run-time and twice start_timeout_s together, so that no query outlives its lease.
lease_s: 15300
# Above the coordinators' query.client.timeout.
start_timeout_s: 75
