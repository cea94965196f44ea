# Turns cluster.json into Prometheus' targets. The label is not "cell", which some metrics have themselves.
[.nodes[] | select(.role | IN("replica", "standby", "replaced", "agent")) | {
  targets: [.url | sub("^https?://"; "")],
  labels: {node: .name, site, replica_of: (if .role == "agent" then "" else .cell end)}
}]
