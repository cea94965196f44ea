sites:
  - {name: sin, region: world, servers: 1, cores_per_server: 8}
  - {name: fra, region: world, servers: 1, cores_per_server: 8}
  - {name: lon, region: world, servers: 1, cores_per_server: 8}
links:
  - {a: sin, b: fra, gbps: 0.2, usd_per_gb: 0.08, rtt_ms: 40}
  - {a: fra, b: lon, gbps: 1, usd_per_gb: 0.02, rtt_ms: 12}
