# Independent check of version 0.2.0

A language model that wrote none of the product did this check, so its verdicts are model-labelled. [Promise checks](../docs/promise-checks.md) has them.
The last full run was on 29cb2a75, with the new seed 9127. One promise was broken, that of an overload. No answer was wrong, and nothing that had been confirmed was lost.

## Method

The cluster, the clients and the first 16 scenarios are those of [the previous check](check-of-rotation-upgrades-and-the-api.md#method). Three to nine clusters at a time shared nine CPUs of a machine
with a load average of about 40 to 80, so no recovery time was judged. The recorder and its oracles are not in this repository.

Every scenario also had these clients. Those with the test build's tally had no NAT64, and the local cluster had no API or export.

| Client | Oracle |
| --- | --- |
| 18 subscribers, half of them NAT64, in the default pool and a named one: UDP with replies, new sockets, and TCP and UDP flows in which only the server sends | Each packet leaves once with a valid checksum, from its plan's pool and from no drained address. A flow works until `drain_timeout`, and not 5 s after it. A block rests between holders, and a look-up names its sender |
| Scripted TCP connections, half of them NAT64, with a signature that is split by up to 9 s, reordered, or sent over other bytes behind a gap | The server reads no `drop` signature, whether it prefers the first bytes or the last. The other streams are complete, with one alert for each signature |
| A subscriber that empties its bucket, and then stays 3 ms and 0.2% within its limit | It loses nothing, through leaders' failovers too |
| A syslog receiver that requires a client certificate | Its records equal the archive's |

| New scenario | Steps |
| --- | --- |
| Pools, twice | A change of pool, a drain and a change back, each followed at once by kills and cuts, or by a power cut |
| Reattach | 3,000 subscribers change sessions every 15 s, during an upgrade of each host and `--finalize` |
| Rotation | 12 rotations without a pause between steps, half on all hosts at once, under continuous backups. The last backup is restored |
| Links | Ten cuts between a shard's leader and other hosts, by direction and protocol, with kills, `scale` and `move`. Each packet adds to that shard's sum |
| Local cluster | `restart`, `restart --upgrade`, `scale` and `move` |
| Flushes | `fdatasync` and `fsync` block on all servers for 2 to 4 s. No plan change, RADIUS request or new lease may be confirmed meanwhile |
| `recover` | Twice, two of four hosts lose their disks. The outage itself is exempt, as in a power cut, but old mappings must remain |
| API | Header and body sizes, incomplete requests, 700 idle connections, status 429, expiry through a restart and a paused etcd, a TLS receiver with another name, and `top` over 10 s with kills |
| New subscribers | 8,000 of them overload a gateway's uplink. Their flows later expire together, during kills |

As a control, one run had no `drain_timeout`, no plan for the named pool and a `stream_depth` of 64 bytes. The four oracles of those promises then failed, and so did the check that the drain ends.

## Counts

| Checked in 26 scenarios | Count |
| --- | --- |
| Delivered packets; those of the pools' subscribers among them | 4,415,361; 619,966 |
| Connections with a `drop` signature; other connections | 4,553; 4,657 |
| Answered RADIUS requests | 102,478 |
| Audited answers of the API | 36,965 |
| Look-ups | 17,364 |
| Records, each compared in two archives and the exports | 391,014 |
| Requests and new leases during blocked flushes | 213 |
| Values of `top` | 348 |
| Power cuts; recoveries | 22; 2 |

## Findings

### Many slow new subscribers starve the earlier ones

8,000 new subscribers each sent 5 packets of 728 bytes per second for 35 s, into a gateway with an uplink of 100 Mbit/s. 18 earlier subscribers had sent 20 packets of 200 bytes per second for 26 s.
From 2 to 4 s after the start, and before any kill, they lost every packet for 20 to 32 s, in all five runs. The gateway counted only `overload`. In one run some of their mappings expired, with a `udp_timeout` of 30 s.

It is no regression: f5ac92f6, without the reserved shares, lost as much. A guess, which was not tested: each new subscriber stays within `kBaseShare` with a short backlog, so a partition's reserved shares
add up to about 10. With 12 flooding subscribers on the same uplink, over 400,000 packets were shed, and none of the bystanders'. It is **open**, and a known issue.

In one of those runs, one scanner of 36 was not reported. The recorder did not yet count how many of its 60 probes had been shed. In three further runs it did: the gateway shed up to 35, and all 111 scanners were reported.
So the case is unexplained, and shedding is its likely cause.

### An alert can have one copy

If only one collector has written an alert when the power fails, the partition no longer has it. The other collector then does not export it, and its `events` may not list it. That happened to three alerts.
The manual counts uncollected alerts as lost, and the export's page now names this case. No record was affected.

### A flood that overflows the socket

In two earlier runs, bystanders lost about 2.5% of their packets while the gateway counted `receive_buffer_full`, which the manual exempts. In the last run 21.8 million packets were shed, and none of theirs.

## Where the oracles were wrong

Before the last run:

- The scripted server acknowledged a wrong number, and later sent before its handshake had ended. The normalizer dropped both.
- Two packets of one socket counted as one flow, although a Stop between them had changed the mapping.
- The archives were read while flows still expired.
- On saturated CPUs the recorder replied up to 12 s late, which is an upstream outage to the scan detector. Scans in such seconds are now exempt.

After it, with the same record judged again:

- The exemption for an alert with one copy lacked the case in which the collectors are killed 5 s before the store nodes.
- A scanner had to be blocked 7 s after `gateway forget`. That is within `window` of a loss, so the manual promises only the alert that it got.

The API's scenario was repeated. Its oracle had allowed 28 answers to 60 requests for `/top`, as if they arrived together, and 34 came within 9.7 s. It now allows four per second.
