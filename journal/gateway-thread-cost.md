# The gateway thread's own cost

## Problem

From gateway to gateway a packet should take 8 µs, and took 12.8 to 13.3. The credits and fair queues had not been profiled.

## Method

The machine was busy, and equal runs differed by 15%. So two gateways ran at once on one CPU, through one cluster, each with its own routers and `mobile`.
That resolves about 1%. Each comparison is one such run of three to five trials.

## Where the time goes

| Share of one thread | VXLAN, 100,000 packets/s | `xdp-vxlan`, the same |
| --- | --- | --- |
| Sending to the routers | 30% | 43% |
| Of the whole, their receive path on loopback or veth | 13% | 35% |
| Receiving in the kernel | 20% | On the routers' CPU |
| Sending to the cluster, with 6 partitions | 7% | 8% |
| Classifier and earlier rates, without a queue | 3% | 2% |
| The largest function in user mode | 3% | 3% |

Both modes take 3.1 to 4.1 µs per packet there. With 42 partitions and no frame spacing VXLAN took 5.6 to 6.0, and 31 at 10,000 packets/s.
In TUN mode with TCP downloads and uploads, the largest functions in user mode are the arrival log, `memmove` and the queue's pool, with about 6% each.

## Results

| Change | Gateway's CPU time per packet |
| --- | --- |
| 290a17b4 to 4a32e421, at 5,000 to 100,000 packets/s | 0 to 5% less. The credits cost nothing measurable; in `bench` they add about 0.3% of all samples |
| Sleep between polls once the latency is eight poll intervals, instead of waking for each leader. Kept | 14% less at 10,000 packets/s with 42 partitions and a latency of 47 ms, and at most 1 ms more delay. 1 to 14% less in overloaded trials |
| Poll only the active schedulers. Kept | Not measured. A turn no longer reads each partition's scheduler |
| Group a flush's datagrams by size for `UDP_SEGMENT`, keeping each flow's order (branch `experiment-size-runs`) | None: 16 source ports leave few datagrams per socket. 7.5% less with `--fixed-source-port`, which would lose its total order |

`gateway-load mobile xdp-vxlan 1` at 100,000 packets/s, on four CPUs, took 3.6 to 3.8 µs in the gateway and 9.0 to 9.1 in the cluster with 290a17b4.
With these changes and frame spacing it took 3.7 to 3.8 and 8.1 to 8.2. Those are single runs of two trials. **The target is missed.**
Over half of the gateway's part is the kernel's, and the cluster's part alone exceeds 8 µs at that rate.

## The peer

NAT and rate limiter on two CPUs of that machine, with protected links. The values are µs of all processes per packet in three runs, including the generator.

| Packets/s | A bare veth pair | nftables with conntrackd | Chainkeeper |
| --- | --- | --- | --- |
| 50,000 | 2.6 to 3.2 | 3.3 to 3.6 | 11.2 to 11.8 |
| 200,000 | 2.2 to 2.6 | 3.5 to 3.8 | 9.7 to 9.9; both CPUs are saturated, and it loses packets |
