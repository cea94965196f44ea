# promtool test rules alerts-test.yml
# Each case has a healthy or briefly troubled neighbour, which must raise nothing.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a lost replica, and then its cell; a restart and an election elsewhere
    interval: 1m
    input_series:
      - {series: 'up{job="tollgate", node="eu-1", replica_of="eu"}', values: 1x20}
      - {series: 'up{job="tollgate", node="eu-2", replica_of="eu"}', values: 1 0x19}
      - {series: 'up{job="tollgate", node="us-1", replica_of="us"}', values: 1x3 0 1x16}
      - {series: 'tollgate_replica_caught_up{node="eu-1"}', values: 1x9 0x10}
      - {series: 'tollgate_replica_caught_up{node="us-1"}', values: 1x3 stale 1x16}
      - {series: 'tollgate_cell_events{replica_of="eu"}', values: 7x9 stale}
      - {series: 'tollgate_cell_events{replica_of="us"}', values: 7x3 stale 7x16}
    promql_expr_test:
      - expr: &firing count by (alertname, node, replica_of, resource) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{alertname="TollgateReplicaMissing", node="eu-2"}', value: 1}]
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="TollgateReplicaMissing", node="eu-1"}', value: 1}
          - {labels: '{alertname="TollgateReplicaMissing", node="eu-2"}', value: 1}
          - {labels: '{alertname="TollgateCellDown", replica_of="eu"}', value: 1}
    alert_rule_test:
      - alertname: TollgateCellDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: {replica_of: eu, severity: page}
            exp_annotations: {summary: The cell eu decides nothing.}

  - name: a lost site and link, beside a retired site
    interval: 1m
    input_series:
      - {series: 'up{job="tollgate", node="fra-agent-1"}', values: 0x5}
      - {series: 'up{job="tollgate", node="ams-agent-1"}', values: 1x5}
      - {series: 'tollgate_resource_reachable{resource="fra"}', values: 0x5}
      - {series: 'tollgate_resource_capacity{resource="fra"}', values: 9x5}
      - {series: 'tollgate_resource_reachable{resource="fra/gpus"}', values: 0x5}
      - {series: 'tollgate_resource_capacity{resource="fra/gpus"}', values: 9x5}
      - {series: 'tollgate_resource_reachable{resource="ams>fra"}', values: 0x5}
      - {series: 'tollgate_resource_capacity{resource="ams>fra"}', values: 9x5}
      - {series: 'tollgate_resource_reachable{resource="ams"}', values: 1x5}
      - {series: 'tollgate_resource_capacity{resource="ams"}', values: 9x5}
      - {series: 'tollgate_resource_reachable{resource="old"}', values: 0x5}
      - {series: 'tollgate_resource_capacity{resource="old"}', values: 0x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="TollgateAgentDown", node="fra-agent-1"}', value: 1}
          - {labels: '{alertname="TollgateSiteUnreachable", resource="fra"}', value: 1}
          - {labels: '{alertname="TollgateLinkUnreachable", resource="ams>fra"}', value: 1}

  - name: a site whose workers stopped before its agents, beside a retired site
    interval: 1m
    input_series:
      - {series: 'up{job="tollgate", node="ams-agent-1"}', values: 1x5}
      - {series: 'tollgate_resource_reachable{resource="fra"}', values: 0x5}
      - {series: 'tollgate_resource_capacity{resource="fra"}', values: 0x5}
      - {series: 'tollgate_resource_configured{resource="fra"}', values: 9x5}
      - {series: 'tollgate_resource_reachable{resource="old"}', values: 0x5}
      - {series: 'tollgate_resource_capacity{resource="old"}', values: 0x5}
      - {series: 'tollgate_resource_configured{resource="old"}', values: 0x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="TollgateSiteUnreachable", resource="fra"}', value: 1}

  - name: traffic that is well for half an hour, and then is not
    interval: 30s
    input_series:
      - {series: 'up{job="tollgate", node="a"}', values: 1x120}
      - {series: 'tollgate_operations_total{status="200"}', values: 0+100x120}
      - {series: 'tollgate_operations_total{status="503"}', values: 0+1x60 80+20x60}
      - {series: 'tollgate_decisions_total{decision="admit"}', values: 0+100x120}
      - {series: 'tollgate_decisions_total{decision="reject"}', values: 0+10x60 700+100x60}
      - {series: 'tollgate_operation_seconds_bucket{op="renew", le="1"}', values: 0+100x60 6090+90x60}
      - {series: 'tollgate_operation_seconds_bucket{op="renew", le="5"}', values: 0+100x120}
      - {series: 'tollgate_operation_seconds_bucket{op="renew", le="+Inf"}', values: 0+100x120}
    promql_expr_test:
      - {expr: *firing, eval_time: 29m, exp_samples: []}
      - expr: *firing
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="TollgateRequestsFailing"}', value: 1}
          - {labels: '{alertname="TollgateRenewalsSlow"}', value: 1}
          - {labels: '{alertname="TollgateManyRefusals"}', value: 1}

  - name: slow troubles
    interval: 1m
    input_series:
      - {series: 'up{job="tollgate", node="a"}', values: 1x70}
      - {series: 'tollgate_resource_capacity{resource="fra", cell="eu"}', values: 10x70}
      - {series: 'tollgate_resource_reserved{resource="fra", cell="eu"}', values: 6x70}
      - {series: 'tollgate_resource_reserved{resource="fra", cell="us"}', values: 6x70}
      - {series: 'tollgate_resource_capacity{resource="ams", cell="eu"}', values: 10x70}
      - {series: 'tollgate_resource_reserved{resource="ams", cell="eu"}', values: 10x70}
      - {series: 'tollgate_refused_files{node="a"}', values: 1x70}
      - {series: 'tollgate_refused_files{node="b"}', values: 0x70}
      - {series: 'tollgate_replica_damaged{node="a"}', values: 1x70}
      - {series: 'tollgate_replica_damaged{node="b"}', values: 0x60 1x9}
      - {series: 'tollgate_certificate_expiry_seconds{node="a"}', values: 2000000x70}
      - {series: 'tollgate_certificate_expiry_seconds{node="b"}', values: 3000000x70}
      - {series: 'tollgate_disk_free_bytes{node="a"}', values: 10x70}
      - {series: 'tollgate_disk_total_bytes{node="a"}', values: 100x70}
      - {series: 'tollgate_disk_free_bytes{node="b"}', values: 20x70}
      - {series: 'tollgate_disk_total_bytes{node="b"}', values: 100x70}
      - {series: 'tollgate_heap_used_bytes{node="a"}', values: 90x70}
      - {series: 'tollgate_heap_limit_bytes{node="a"}', values: 100x70}
      - {series: 'tollgate_heap_used_bytes{node="b"}', values: 95x57 20 95x12}
      - {series: 'tollgate_heap_limit_bytes{node="b"}', values: 100x70}
    promql_expr_test:
      - expr: *firing
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="TollgateNotDraining", resource="fra"}', value: 1}
          - {labels: '{alertname="TollgateFileRefused", node="a"}', value: 1}
          - {labels: '{alertname="TollgateReplicaDamaged", node="a"}', value: 1}
          - {labels: '{alertname="TollgateCertificateExpiring", node="a"}', value: 1}
          - {labels: '{alertname="TollgateDiskFilling", node="a"}', value: 1}
          - {labels: '{alertname="TollgateHeapFull", node="a"}', value: 1}

  - name: slow replicas and full disks, but not a short spell
    interval: 1m
    input_series:
      - {series: 'up{job="tollgate", node="a"}', values: 1x10}
      - {series: 'tollgate_replica_slow_disk{node="a"}', values: 1x10}
      - {series: 'tollgate_replica_short_of_cpu{node="a"}', values: 0x10}
      - {series: 'tollgate_replica_slow_disk{node="b"}', values: 0x10}
      - {series: 'tollgate_replica_short_of_cpu{node="b"}', values: 1x10}
      - {series: 'tollgate_replica_slow_disk{node="c"}', values: 0x7 1x2}
      - {series: 'tollgate_replica_short_of_cpu{node="c"}', values: 0x10}
      - {series: 'tollgate_replica_disk_full{node="a"}', values: 0x10}
      - {series: 'tollgate_replica_disk_full{node="c"}', values: 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TollgateReplicaSlow", node="a"}', value: 1}
          - {labels: '{alertname="TollgateReplicaSlow", node="b"}', value: 1}
          - {labels: '{alertname="TollgateDiskFull", node="c"}', value: 1}

  - name: a disk with six days left, but not one with nine, nor a new one
    interval: 5m
    input_series:
      - {series: 'up{job="tollgate", node="a"}', values: 1x320}
      - {series: 'tollgate_disk_free_bytes{node="a"}', values: 2040-1x320}
      - {series: 'tollgate_disk_free_bytes{node="b"}', values: 2904-1x320}
      - {series: 'tollgate_disk_free_bytes{node="c"}', values: _x280 9000-500x6 6000x33}
    promql_expr_test:
      - expr: *firing
        eval_time: 26h
        exp_samples: [{labels: '{alertname="TollgateDiskFullSoon", node="a"}', value: 1}]

  - name: spare that is asked for and not shared
    interval: 1m
    input_series:
      - {series: 'up{job="tollgate", node="a", site="fra"}', values: 1x10}
      - {series: 'tollgate_spare_serving{node="a", site="fra"}', values: 0x10}
      - {series: 'tollgate_spare_claims{node="a", site="fra"}', values: 3x10}
      - {series: 'tollgate_spare_serving{node="b", site="iad"}', values: 0x10}
      - {series: 'tollgate_spare_claims{node="b", site="iad"}', values: 3x10}
      - {series: 'tollgate_spare_serving{node="c", site="iad"}', values: 1x10}
      - {series: 'tollgate_spare_serving{node="d", site="sin"}', values: 0x10}
      - {series: 'tollgate_spare_claims{node="d", site="sin"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{alertname="TollgateSpareNotShared", site="fra"}', value: 1}]

  - name: an archive that is behind or damaged, but not one that catches up
    interval: 1m
    input_series:
      - {series: 'up{job="tollgate", node="a"}', values: 1x10}
      - {series: 'tollgate_archive_behind{node="a"}', values: 1x10}
      - {series: 'tollgate_archive_behind{node="b"}', values: 1x3 0x6}
      - {series: 'tollgate_archive_damaged{node="c"}', values: 1x10}
      - {series: 'tollgate_archive_grace_withheld{node="d"}', values: 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="TollgateArchiveBehind", node="a"}', value: 1}
          - {labels: '{alertname="TollgateArchiveDamaged", node="c"}', value: 1}
          - {labels: '{alertname="TollgateGraceWithheld", node="d"}', value: 1}

  - name: no targets
    interval: 1m
    input_series:
      - {series: 'up{job="other"}', values: 1x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples: [{labels: '{alertname="TollgateNotScraped"}', value: 1}]

  - name: a replaced replica, beside a standby that is promoted
    interval: 1m
    input_series:
      - {series: 'up{job="tollgate", node="agent", replica_of=""}', values: 1x9}
      - {series: 'tollgate_replica_votes{node="eu-1"}', values: 1 0x8}
      - {series: 'tollgate_replica_stands_by{node="eu-1"}', values: 0x9}
      - {series: 'tollgate_replica_votes{node="eu-2"}', values: 0 1x8}
      - {series: 'tollgate_replica_stands_by{node="eu-2"}', values: 1 0x8}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: [{labels: '{alertname="TollgateReplicaReplaced", node="eu-1"}', value: 1}]
