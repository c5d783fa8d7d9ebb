# Defaults that are policy

## Problem

Some switches trade one of an operator's interests against another, so no benchmark can choose their defaults. None of the gains below was measured.
The switches that trade speed have their figures in the journal files that their comments name.

## The rule

The default forwards legitimate traffic, exposes nothing and stores no packet. The alternative, defaults that are strict towards traffic, would make a first
deployment drop packets for reasons that its operator has not chosen.

| Switch | It gains | It costs |
| --- | --- | --- |
| IDS `limit_action`, `depth_action` | No byte passes uninspected | Every flow beyond `stream_depth`, and legitimate flows at a limit |
| NAT `filtering` | Only hosts that a socket has addressed reach it | Peer-to-peer applications need relays more often |
| NAT `tcp_mss` | TCP works where ICMP errors are filtered | The operator must state the inside's MTU |
| NAT `reserved_blocks_per_address` | A subscriber's further blocks, which must be on its address | New subscribers are refused while blocks are free |
| NAT `max_mappings_per_second` | A bound on one subscriber's churn | Bursts of legitimate connections are refused |
| `--metrics-listen` | Alerts and the dashboard | A port without authentication |
| `--crash-dir` | A capture that reproduces a crash | Subscribers' packets on disk, until somebody deletes them |
| `--allow-fault-injection` | `isolate` and `withhold_commits` | A command can stop the traffic |
| `init --all-instances` | No instance is idle | The chain file's counts are ignored, and no spare remains |
| `--restart-paused-cluster` | A restart after etcd was lost during a `save` | A planned stop leaves the same disks and an empty etcd, so its `init` would find a running cluster |
