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
