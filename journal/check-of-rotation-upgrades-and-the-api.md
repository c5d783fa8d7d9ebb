# Independent check: key rotation, upgrades, export and the API

A language model that wrote none of the product did this check, so its verdicts are model-labelled. [Promise checks](../docs/promise-checks.md) has them.
Each new feature had tests of its own. The question was whether its promises hold while the others run and nodes fail.

## Method

The cluster is that of `tests/network/hosts.py`: four servers and a gateway in network namespaces, with a key, six partitions, two controllers, two
collectors and two RADIUS listeners. Two API processes and three export destinations were added. No assertion of the repository was used.
The machine's load average was 40 to 200 on 32 CPUs. The recorder and its oracle are not in this repository.

Every scenario has the same clients:

| Client | Oracle |
| --- | --- |
| Numbered UDP packets with replies, beside 10,000 packets/s that the limiter drops | Each leaves once, in order, with a valid checksum and one mapping. The limiter's counters, and the test build's tally and shard sum, equal the recorder's counts |
| Subscribers above and below their rate, and eight under an aggregate | The maximum of bytes − rate × T over all intervals, by a segment tree, from send times and the kernel's receive times |
| Sessions of 1 to 9 s on 40 addresses, with blocks that rest for 2 s | A look-up of a packet's port and time names its sender or nobody. Packets that left after their session's end are looked up too |
| Plans, blocks and their removal through either API, each followed by a read through the other | The read and the final state have the change. Each answer and each effect has an audit record |
| Reads of 24 blocks and 12 plans from before the first fault; packets of the blocked | All are present, and no such packet passes |
| A token that is created, used, revoked and used again, every second | 401 from both processes, then and at the end |
| Syslog over TCP and UDP, and IPFIX over TCP, with a decoder of its own | The set of records equals both archives |
| Scanners with rejections or timeouts; clients with 25 new answered targets per second; signatures | Each scanner is reported, no client stays blocked, and each signature alerts once |

The 16 scenarios: mixed faults; three rotations under continuous backups and faults; a rotation with power cuts and a host that misses it; a planned stop during a rotation;
power cuts, also without collectors; repeated restarts; collectors that are killed, cut off or emptied while receivers stall or reset; gateway crashes; clock steps; a flood; a slow uplink;
an upgrade, its rollback and `--finalize`; the same with power cuts; random builds on random hosts; a paused instance under reads; and a restart under polling.

## Findings

| Finding | Evidence | State |
| --- | --- | --- |
| The API answered with stale state | After a confirmed block, the other process said `blocked: false`. A replaced instance still had its cache, and queued messages of its leader renewed its contact time, so a pause of 5 s passed the limit of 2 s | Fixed in f274b061 |
| After a restart from the disks, it listed no manual block | 10 of 655 reads, until the scan detector had restored the blocks. No blocked packet passed | Fixed in 16354cda |
| A block without an audit record | A request for a remote address got 503 in a power cut. The shard's disks had the block, and the partition's lacked the record. Seen once | Changed in 7fa72d9d. One occurrence is too rare for a rerun to prove the fix |
| Polling `GET /v1/blocks` keeps partitions without a standby | See below | Fixed in f2f2f85d |

### The missing standby

After an instance's restart, `status` sometimes said `no warm standby` for over a minute, and once a `drain` took 90 s. The first guesses were wrong: mixed builds (195 random restarts
did not show it), a controller's failover, and deferred deltas. A profile showed that no snapshot was being sent at all. In all six runs with a status dump, the partition's leader also led the
scan detector's shard. Each `GET /v1/blocks` takes a snapshot of that shard, and a node with `kMaxSnapshotCount` open offers refuses every snapshot that is not urgent.

Without polling, the standby was warm within 2 s, twice. At up to ten requests per second it was not within 12 s, twice, and it was 1.7 s after the polling had ended.
That fits offers that are never released and expire after `kAbandonTimeout`. With the fix, which releases them, the standby was warm within about 2 s under polling, twice.
The scenario depends on the rate of polling: on a busier machine the faulty commit took 5 and 7 s, and passed it.

## The last run

On 7fa72d9d, the 16 scenarios recorded 1,438,383 packets, 26,804 answered RADIUS requests, 17,610 audited answers, 8,381 look-ups and 104,225 exported records. The only violation was the missing
standby, in the rotation's scenario. That scenario and the polling one then passed on 27114306, whose sources differ only by the fix. In this run the slow uplink's scenario shed nothing, so only the flood tested an overload.

## Other observations

- A look-up that waits over 3 s for its audit record can get two, in different partitions.
- Of two reloads with one `ETag`, never both succeeded. The loser got 412, or 503 with "a later reload has replaced this one".
- `deployment.md` says that etcd needs no backup, but only etcd has the API's tokens. This was read, not run.
- On af8ffe11, in a flood that overflowed the gateway's socket, bystanders lost 2.4% of their packets. With the uplink as the bottleneck, 1.06 million packets were shed, and none of theirs.
- A gateway that starts while it cannot reach etcd exits, and relies on its unit's restart.

## Where the oracle was wrong

- It required one mapping per session, but a delayed packet can follow its session's Stop.
- It required UDP export to survive silent drops, and scanners to be blocked near a gateway's start or a step of stamp time. The manual exempts all three.
- It judged look-ups by the true time after every server's clock had been 20 s ahead for a minute. It now skips that period.
- It took receive times in user space, and so blamed the cluster once for its own delay of 0.5 s.

## First deployment

The page's commands ran unchanged, followed by the API's unit, a rotation, a fourth server, a reinstallation, a backup, a power cut and the steps to start again. None failed. Three deviations: the package came
from the release build, not from `scripts/package`; `tests/network/systemctl.py` replaced systemd, so the units' sandboxes were not applied; and etcd was already installed.
