# For `promtool test rules`. Every series is healthy for 10 minutes, and then faulty.
rule_files: [../../monitoring/alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: chainkeeper_cluster_stopped_partitions, values: 0+0x10 2+0x30}
      - {series: 'chainkeeper_cluster_groups{health="degraded"}', values: 0+0x10 4+0x30}
      - {series: 'chainkeeper_cluster_groups{health="redundant"}', values: 16+0x10 12+0x30}
      - {series: 'chainkeeper_cluster_status_available{instance="a"}', values: 1+0x10 0+0x30}
      - {series: 'chainkeeper_cluster_status_available{instance="b"}', values: 0+0x40}
      - {series: chainkeeper_cluster_failed_etcd_members, values: 0+0x10 1+0x30}
      - {series: 'up{job="chainkeeper",instance="a"}', values: 1+0x10 0+0x30}
      - {series: 'up{job="other"}', values: 0+0x40}
      - {series: 'chainkeeper_function_requested_instances{function="nat"}', values: 4+0x40}
      - {series: 'chainkeeper_function_instances{function="nat"}', values: 4+0x10 3+0x30}
      - {series: 'chainkeeper_store_busy_seconds_total{instance="a"}', values: 0+50x10 557+57x30}
      - {series: 'chainkeeper_instance_busy_seconds_total{instance="b"}', values: 0+50x10 557+57x30}
      - {series: chainkeeper_node_descheduled_seconds_total, values: 0+12x10 138+18x30}
      - {series: chainkeeper_collector_degraded, values: 0+0x10 1+0x30}
      - {series: chainkeeper_export_lag_seconds, values: 0.2+0x10 60+60x30}
      - {series: chainkeeper_partition_uncollected_event_bytes, values: 9000+0x10 20000000+0x30}
      - {series: chainkeeper_partition_discarded_events_total, values: 7+0x10 9+9x30}
      - {series: 'chainkeeper_store_clock_offset_seconds{instance="a"}', values: 0.04+0x10 0.06+0x30}
      - {series: 'chainkeeper_store_clock_offset_seconds{instance="b"}', values: -0.04+0x10 -6+0x30}
      - {series: 'chainkeeper_gateway_dropped_packets_total{reason="queue_full"}', values: 0+0x10 9+9x30}
      - {series: 'chainkeeper_gateway_dropped_packets_total{reason="malformed"}', values: 0+9x40}
      - {series: chainkeeper_store_leader_failovers_total, values: 0+0x5 64+0x4 65+1x30}
      - {series: chainkeeper_store_peer_failures_total, values: 0+0x5 1+0x4 3+2x30}
      - {series: chainkeeper_store_divergences_total, values: 0+0x10 1+0x30}
      - {series: chainkeeper_store_disk_alarm, values: 0+0x10 1+0x30}
      - {series: 'chainkeeper_function_usage{resource="port_blocks"}', values: 70+0x10 85+0x30}
      - {series: 'chainkeeper_function_limit{resource="port_blocks"}', values: 100+0x40}
      - {series: 'chainkeeper_function_usage{function="a",resource="rules"}', values: 100-0.5x10 60+0x30}
      - {series: 'chainkeeper_function_dropped_packets_total{reason="one_directional"}', values: 0+30x10 400+100x30}
      - {series: 'chainkeeper_function_dropped_packets_total{reason="pool_exhausted"}', values: 7+0x10 8+1x30}
      - {series: 'chainkeeper_radius_requests_total{result="unchanged"}', values: 0+9x40}
      - {series: 'chainkeeper_radius_requests_total{result="bad_secret"}', values: 0+0x10 9+9x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="ChainkeeperPartitionsStopped"}', value: 1}
          - {labels: '{alertname="ChainkeeperRedundancyLost"}', value: 1}
          - {labels: '{alertname="ChainkeeperReplicasDiverged"}', value: 1}
          - {labels: '{alertname="ChainkeeperStoreDiskFailing"}', value: 1}
          - {labels: '{alertname="ChainkeeperControlPlaneDown"}', value: 1}
          - {labels: '{alertname="ChainkeeperEtcdMemberDown"}', value: 1}
          - {labels: '{alertname="ChainkeeperProcessDown"}', value: 1}
          - {labels: '{alertname="ChainkeeperInstancesMissing"}', value: 1}
          - {labels: '{alertname="ChainkeeperNodeOverloaded"}', value: 2}
          - {labels: '{alertname="ChainkeeperNodeSlow"}', value: 1}
          - {labels: '{alertname="ChainkeeperCollectorDegraded"}', value: 1}
          - {labels: '{alertname="ChainkeeperExportLagging"}', value: 1}
          - {labels: '{alertname="ChainkeeperEventsUncollected"}', value: 1}
          - {labels: '{alertname="ChainkeeperEventsDiscarded"}', value: 1}
          - {labels: '{alertname="ChainkeeperClockOffset"}', value: 2}
          - {labels: '{alertname="ChainkeeperGatewayLosingPackets"}', value: 1}
          - {labels: '{alertname="ChainkeeperFrequentFailovers"}', value: 1}
          - {labels: '{alertname="ChainkeeperResourceNearLimit"}', value: 1}
          - {labels: '{alertname="ChainkeeperNatPoolExhausted"}', value: 1}
          - {labels: '{alertname="ChainkeeperRulesLost"}', value: 1}
          - {labels: '{alertname="ChainkeeperOneDirectionalTraffic"}', value: 1}
          - {labels: '{alertname="ChainkeeperRadiusRequestsFailing"}', value: 1}
  - interval: 1m
    input_series:
      - {series: chainkeeper_cluster_stopped_partitions, values: 0+0x5}
      - {series: 'chainkeeper_partition_alarm{partition="3"}', values: 1+0x5}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ChainkeeperPartitionsStopped", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{}', value: 1}]
  # etcd fails at minute 4. Before that, the controller knows that another gateway takes the traffic.
  - interval: 1m
    input_series:
      - {series: chainkeeper_cluster_status_available, values: 1+0x3 0+0x10}
      - {series: 'chainkeeper_gateway_stall_seconds{instance="a"}', values: 5+60x3 0+0x3 5+60x6}
      - {series: 'chainkeeper_gateway_stall_seconds{instance="b"}', values: 0+0x14}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="ChainkeeperPartitionsStopped"}', eval_time: 3m, exp_samples: []}
      - {expr: 'ALERTS{alertname="ChainkeeperPartitionsStopped"}', eval_time: 7m, exp_samples: []}
      - expr: count(ALERTS{alertname="ChainkeeperPartitionsStopped", alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{}', value: 1}]
  # 25 failures within two scrapes.
  - interval: 1m
    input_series:
      - {series: chainkeeper_store_peer_failures_total, values: 0+0x15 12 25+0x5}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ChainkeeperFrequentFailovers", alertstate="firing"})
        eval_time: 19m
        exp_samples: [{labels: '{}', value: 1}]
  # After each handover, the samples of both collectors are 0 at once.
  - interval: 15s
    input_series:
      - {series: 'chainkeeper_export_lag_seconds{instance="a"}', values: 99+0x7 0+0x8 99+0x6 0+0x8}
      - {series: 'chainkeeper_export_lag_seconds{instance="b"}', values: 0+0x8 99+0x6 0+0x8 99+0x7}
    promql_expr_test:
      - expr: count(ALERTS{alertname="ChainkeeperExportLagging", alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{}', value: 1}]
