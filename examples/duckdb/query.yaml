# The file lies in sin, and DuckDB runs in lon.
id: ports@lon
duration_s: 2
compute_sites: [lon]
inputs:
  - {name: shipments, sites: [sin], gb: 0.01, cores: 2}
