# They need the job "tollgate", and the labels that targets.jq gives. docs/monitoring.md has the cure for each.
groups:
  - name: tollgate
    rules:
      - alert: TollgateCellDown
        # Only a leader that can still commit reports its cell's events.
        expr: count by (replica_of) (up{job="tollgate", replica_of!=""}) unless on (replica_of) tollgate_cell_events
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The cell {{ $labels.replica_of }} decides nothing."

      - alert: TollgateReplicaMissing
        expr: max by (node) (up{job="tollgate", replica_of!=""}) unless on (node) tollgate_replica_caught_up == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} is down or behind. Restart no other replica of its cell."

      - alert: TollgateReplicaReplaced
        expr: max by (node) (tollgate_replica_votes + tollgate_replica_stands_by) == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A standby has replaced {{ $labels.node }}. Start it on an empty folder."

      - alert: TollgateAgentDown
        expr: max by (node) (up{job="tollgate", replica_of=""}) == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} does not answer."

      - alert: TollgateSiteUnreachable
        # A site whose workers stopped first has no healthy capacity. Leaders of older releases give no other figure.
        expr: >
          max by (resource) (tollgate_resource_reachable{resource!~".*[>:/].*"} == 0
            and (tollgate_resource_configured > 0 or tollgate_resource_capacity > 0))
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The site {{ $labels.resource }} answers no probes, so nothing is placed there."

      - alert: TollgateLinkUnreachable
        expr: max by (resource) (tollgate_resource_reachable{resource=~".*>.*"} == 0 and tollgate_resource_capacity > 0)
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "No probe crosses {{ $labels.resource }}."

      - alert: TollgateRequestsFailing
        expr: |
          sum(rate(tollgate_operations_total{status=~"429|5.."}[2m])) / sum(rate(tollgate_operations_total[2m])) > 0.05
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests get 429 or a server error."

      - alert: TollgateRenewalsSlow
        # A submit may wait for as long as it asks to, so only renewals show the cluster's own speed.
        expr: histogram_quantile(0.99, sum by (le) (rate(tollgate_operation_seconds_bucket{op=~"renew|renew_group"}[2m]))) > 2.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The slowest 1% of renewals take over 2.5 s, so leases are at risk."

      - alert: TollgateManyRefusals
        expr: |
          sum(rate(tollgate_decisions_total{decision="reject"}[5m])) / sum(rate(tollgate_decisions_total[5m])) > 0.25
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of queries are refused."

      - alert: TollgateNotDraining
        expr: sum by (resource) (tollgate_resource_reserved) > max by (resource) (tollgate_resource_capacity)
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "Running queries hold more of {{ $labels.resource }} than it now has."

      - alert: TollgateFileRefused
        expr: max by (node) (tollgate_refused_files) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} could not take up a changed file. Its log says why."

      - alert: TollgateReplicaDamaged
        expr: max by (node) (tollgate_replica_damaged) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has a damaged file that it has not been able to replace. Check its disk."

      - alert: TollgateCertificateExpiring
        expr: min by (node) (tollgate_certificate_expiry_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.node }} has less than 30 days left."

      - alert: TollgateDiskFilling
        expr: min by (node) (tollgate_disk_free_bytes / tollgate_disk_total_bytes) < 0.15
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.node }} is over 85% full, and the history only grows."

      - alert: TollgateDiskFullSoon
        # A replica that has just copied its cell's data has no trend yet.
        expr: >
          min by (node) (predict_linear(tollgate_disk_free_bytes[1d], 7 * 86400) < 0
            and tollgate_disk_free_bytes offset 1d)
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "At the last day's rate, the disk of {{ $labels.node }} is full within a week."

      - alert: TollgateDiskFull
        expr: max by (node) (tollgate_replica_disk_full) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.node }} is nearly full. If most of its cell's are, new queries get 503."

      - alert: TollgateReplicaSlow
        expr: max by (node) (tollgate_replica_slow_disk + tollgate_replica_short_of_cpu) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is far slower than the rest of its cell. 'tollgate status' says why."

      - alert: TollgateArchiveBehind
        expr: max by (node) (tollgate_archive_behind) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The archive of the cell that {{ $labels.node }} leads is behind. 'tollgate status' says why."

      - alert: TollgateGraceWithheld
        expr: max by (node) (tollgate_archive_grace_withheld) > 0
        labels: {severity: page}
        annotations:
          summary: "A restore has begun for the cell of {{ $labels.node }}, which still runs. It stops unless that is called off."

      - alert: TollgateArchiveDamaged
        expr: max by (node) (tollgate_archive_damaged) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has found a bad object in its archive. 'tollgate status' names it."

      - alert: TollgateHeapFull
        # The lowest reading comes just after a collection.
        expr: max by (node) (min_over_time(tollgate_heap_used_bytes[10m]) / tollgate_heap_limit_bytes) > 0.85
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is running out of heap."

      - alert: TollgateSpareNotShared
        expr: max by (site) (tollgate_spare_serving) == 0 and max by (site) (tollgate_spare_claims) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Queries ask {{ $labels.site }} for spare capacity, but none of its agents hands it out."

      - alert: TollgateNotScraped
        expr: absent(up{job="tollgate"})
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Prometheus has no Tollgate targets, so no other alert can fire."
