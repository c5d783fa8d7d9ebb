# Independent check of the disks, the progress record, the look-up and the normalizer

## Problem

Each redesign had its author's tests, but nothing tested their combinations. A language model that wrote none of
them ran all at once, from commit 56989340 to 74357e6b. [Promise checks](../docs/promise-checks.md) has the last results.

## Method

Three or four store nodes with disks, two or three VXLAN gateways, two collectors and two RADIUS listeners ran in network namespaces.
One client played both routers and the packet gateway, and kept its own record of who sent each packet:

- 18 addresses changed their holder every 0.5 to 14 s. A third of them lost 25% of their requests, and two used `radclient`.
- The pool had 240 blocks and a `block_reuse_delay` of 3 s, so that blocks changed holders often.
- Ten sessions a second, and a command every half second, each named a new address, so that any loss showed at the end.
- Greedy and conforming subscribers, scanners, and innocents with new targets sent throughout. The innocents' TCP replies took another gateway.
- Linux sockets sent split signatures through a third gateway, with 2% loss.

Separate runs used a generator in C++, at 5,000 or 15,000 packets/s, with the NAT's defaults. Its replies overtake their requests, so
the normalizer dropped 13% of its packets, and those runs have `normalize = false`.

To see that the look-up's check can fail, its times were shifted by 6 s. It then reported 99 wrong absences, 3 wrong names and 2 wrong subscribers.

## Findings

| Finding | Result |
| --- | --- |
| After a restart from disks a shard's time jumped by decades, in 3 of 4 runs, and every manual block of a remote address expired | Fixed in 46039eb5 |
| A restart from disks forgot the gateways. With one that started 25 s late, 3 of 3 innocent TCP clients were blocked | Fixed in 051250bf |
| The same after a planned stop, and after a restore into another number of partitions | Fixed in 74357e6b |
| A reload reported a delay since the host's boot, which made earlier look-ups undetermined | Fixed in fd147b5c |
| Every port look-up of the 30 s after a power cut is undetermined, also of a block that nobody else ever had | Open, and documented |
| Without `restore_quarantine`, a quick restore of a backup reuses blocks early. No block was, while the quarantine was the default | Open, and documented |

The first four each needed two features together.

## Suspicions that were wrong

- Packets of one socket left out of order after a power cut. A release had given the later ones another public port, so they were another flow.
- After a power cut, replies to an old mapping reached another socket. All 210 that were classified reached the same subscriber, whose resting block it was.
- Requests were missing from the archive. The harness had killed the collectors as those were answered.
- A collector could not restart. Two overlapping faults had started it twice.
