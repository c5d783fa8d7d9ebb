# Scaling on separate machines

All figures are single runs on small virtual machines whose traffic crosses user-space tunnels.

## One verifier for many generators

A partition's re-execution needs the results of shared operations, which depend on every other
partition. Verifying at each generator would need those results recorded, and a second check of
them. Instead the generators send their small records to one process, which runs the unchanged
verifier: 45 M packets in 20 s on 8 cores. Its cost is that one machine reads every event log.

## Where the time goes

On 15 one-core machines the median latency was 34 ms at only 5,000 packets/s. A store node used 12%
of the core, and its machine 60% plus 22% steal: the cost is per tunnelled packet.

| Attempt | Result |
| --- | --- |
| Reno instead of the kernel's BBR; the guess was pacing | 34 and 61 ms at 5,000 and 30,000 packets/s, against 34 and 65. Dropped |
| Half the partitions, and a flush every 10 ms instead of 2 ms | 21 ms instead of 34 at 5,000 packets/s; 120,000 packets/s carried. Used for the rate searches |
| Standby deltas every 10 ms instead of 2 ms | No gain seen. Dropped |
| Back off leader queries while they confirm the known leader | 25 queries/s per waiting client and group instead of up to 1,000. Latency was worse in that run (42 against 30 ms at 200,000 packets/s), which also had a new transport; the changes were not separated. Kept for the load on shards |
| Raise the failure timeout to twice the longest recent heartbeat gap | False instance failovers on 60 machines at 20,000 packets/s: 4 before, 0 after. One or two per trial remain near saturation |

Sixty machines reach 81% of linear. A store node then sends about 0.7 Gbit/s, near the tunnel's
limit. The likely cause is that the busiest partition on the slowest machine sets the p99;
placement balances counts, not measured load. That was not confirmed.

The longest delays follow a node's return (up to 932 ms), not its failure (280 ms). Not investigated.

## A thousand machines

960 one-core nodes (384 store nodes and partitions, 568 instances in use) were ready 5.1 s after the
last had reported. Under load the cluster degraded: opening 4 M flows took 100 s, and 500,000
packets/s gave a median latency of 5 s. The run was abandoned before verification.

The controller, etcd and the coordinator shared a machine, whose tunnel used a whole core. The
controller declared live nodes dead about 20 times a second, and kept changing the placement. It
used 17% of a core, and etcd 39%. Scan detector instances also stalled, probably on their shards.
Reading the code showed two sources of traffic that grow with the cluster:

- An event reader asked every partition every 25 ms: up to 15,000 requests/s. The interval now grows
  with the number of partitions, for at most 1,250 requests/s.
- Each leader query also went to the next store node in turn, so every client soon talked to every
  store node. Other nodes are now asked only after the members have named no leader for 500 ms.

Neither change has been measured at this size. The second run never started: the new binary did not
reach most machines, and the full set of nodes did not report in the time left.
