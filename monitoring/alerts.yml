# Prometheus rules for one cluster, scraped under the job name "chainkeeper".
groups:
  - name: chainkeeper
    rules:
      - alert: ChainkeeperPartitionsStopped
        # The controller's metrics need etcd, which can fail together with the store nodes.
        expr: |
          max(chainkeeper_cluster_stopped_partitions) > 0
            or max(chainkeeper_partition_alarm) > 0
            or (max(chainkeeper_gateway_stall_seconds) >= 1
                  unless max(chainkeeper_cluster_status_available) == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Some partitions carry no traffic. `chainkeeper status` names the cause.
      - alert: ChainkeeperRedundancyLost
        expr: max(chainkeeper_cluster_groups{health="degraded"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups lack a replica. Restart or add a store node."
      - alert: ChainkeeperControlPlaneDown
        expr: absent(chainkeeper_cluster_status_available == 1)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: etcd or every controller is down. That alone stops no traffic, but nothing is repaired.
      - alert: ChainkeeperEtcdMemberDown
        expr: max(chainkeeper_cluster_failed_etcd_members) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: An etcd member is down. `chainkeeper status` names it; restart or replace it.
      - alert: ChainkeeperProcessDown
        expr: up{job="chainkeeper"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is dead, or its event loop has stalled."
      - alert: ChainkeeperInstancesMissing
        expr: max by (function) (chainkeeper_function_requested_instances - chainkeeper_function_instances) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.function }} lacks {{ $value }} instances. Start more."
      - alert: ChainkeeperNodeOverloaded
        expr: |
          rate(chainkeeper_store_busy_seconds_total[2m]) > 0.9
            or rate(chainkeeper_instance_busy_seconds_total[2m]) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is busy {{ $value | humanizePercentage }} of the time."
      - alert: ChainkeeperNodeSlow
        expr: rate(chainkeeper_node_descheduled_seconds_total[2m]) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets no CPU {{ $value | humanizePercentage }} of the time. Look for a CPU quota or a competing process."
      - alert: ChainkeeperCollectorDegraded
        expr: chainkeeper_collector_degraded > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks events, or its disk is nearly full or fails. `chainkeeper status` says which."
      # Failing collectors take turns, and just after a handover the last samples of both can be 0.
      - alert: ChainkeeperExportLagging
        expr: max by (destination) (max_over_time(chainkeeper_export_lag_seconds[1m])) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.destination }} is {{ $value | humanizeDuration }} behind. `chainkeeper status` names the error."
      - alert: ChainkeeperEventsUncollected
        expr: max(chainkeeper_partition_uncollected_event_bytes) > 16 * 2^20
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The collector is down or slow. At 64 MiB a partition discards alerts, and at 64 MiB of records it stops.
      - alert: ChainkeeperEventsDiscarded
        expr: max(increase(chainkeeper_partition_discarded_events_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Events were discarded, in a flood or because no collector took them.
      - alert: ChainkeeperClockOffset
        expr: abs(chainkeeper_store_clock_offset_seconds) > 0.05
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Stamp time and the clock of {{ $labels.instance }} differ by {{ $value }} s. Check the hosts' time synchronization."
      - alert: ChainkeeperGatewayLosingPackets
        expr: |
          sum by (instance) (rate(chainkeeper_gateway_dropped_packets_total{
            reason=~"overload|queue_full|lost_in_cluster|receive_buffer_full|send_failed"}[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} loses packets to overload or to a failure."
      - alert: ChainkeeperFrequentFailovers
        expr: sum(increase(chainkeeper_store_peer_failures_total[15m])) > 20
        labels: {severity: warning}
        annotations:
          summary: Failovers repeat. Look for a crashing node, a lossy link or an overloaded host.
      - alert: ChainkeeperReplicasDiverged
        expr: increase(chainkeeper_store_divergences_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The log of {{ $labels.instance }} names a replica whose state was wrong."
      - alert: ChainkeeperStoreDiskFailing
        expr: chainkeeper_store_disk_alarm > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, failing or slow. A second one stops new leases."
      - alert: ChainkeeperResourceNearLimit
        expr: max by (function, resource) (chainkeeper_function_usage / chainkeeper_function_limit) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A partition of {{ $labels.function }} uses {{ $value | humanizePercentage }} of its {{ $labels.resource }}."
      - alert: ChainkeeperNatPoolExhausted
        expr: |
          max by (function) (rate(chainkeeper_function_dropped_packets_total{
            reason="pool_exhausted"}[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.function }} has no port block for some subscribers. Its `nat_pool` events name the pool."
      - alert: ChainkeeperRulesLost
        expr: |
          max by (function) (chainkeeper_function_usage{resource="rules"})
            <= 0.9 * max by (function) (max_over_time(chainkeeper_function_usage{resource="rules"}[1h]))
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.function }} has only {{ $value }} rules. Run `chainkeeper check` on its configuration."
      - alert: ChainkeeperOneDirectionalTraffic
        expr: |
          max by (function) (rate(chainkeeper_function_dropped_packets_total{
            reason="one_directional"}[2m])) > 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.function }} drops connections whose replies bypass the cluster. Correct the routes, or set `normalize = false`."
      - alert: ChainkeeperRadiusRequestsFailing
        expr: |
          sum by (result) (rate(chainkeeper_radius_requests_total{
            result!~"applied|unchanged|no_subscriber"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Accounting requests end as {{ $labels.result }}, so plans and identities may be wrong."
