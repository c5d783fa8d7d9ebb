# Surviving a power cut

## The problem

All state was in memory. After every process was killed the cluster stayed down until an operator ran `recover`. Every
answered RADIUS request was gone, so a subscriber with 2 Mbit/s got 219 Mbit/s. So was the record of a lease whose packets had left.

## Options

| Design | Verdict |
| --- | --- |
| A synchronous Raft log | Stamp entries hold packets, and every batch would wait for two flushes |
| An asynchronous log only | A subscriber gets a block and sends, the power fails before the flush, and no archive ever names that subscriber |
| Wait for the collector | One disk, a cycle of 200 ms and a takeover of 2 s |
| Log every delta, and keep connections | 31 B per packet and replica for `operator` and 78 B for `mobile`, from the size of commit entries. After minutes without power few connections are alive. Not built |
| **Log only durable tables and records** | Chosen. The load follows subscribers |

Within that design:

- **One file per group, not one per node.** A node's log would share a flush among groups. But its compaction must copy the images
  of dead processes, and one bad sector would take all groups. With a file per group, a compaction is a rename.
- **The instance says which tables are durable,** in each result. The description in etcd could, but it reaches store nodes and instances at
  different times, and in between a confirmed row would be on no disk. The list costs about 30 bytes per function and batch.
- **One gate for everything.** Any durable change closes it for all later output of the group. A first plan let commands delay only their own
  edge, but nearly every command emits a record, and so closes the gate anyway. Packets now [wait only for their subscriber](dependent-packets.md).
- **The deferred follower's disk is a hedge.** It gets the entries early after 1.5 ms, or at once if one of the other two disks missed the previous flush.
- **A failed disk does not end its node.** With `up` three nodes share one disk, and a full one would have ended every flow.
- **The lock of the directory proves a death,** beside the reuse of an address. The systemd units and `up` use free ports.
- **The flushed size is in the file's header.** A marker after each flush cannot show a truncated file.

## Why a restart loses nothing

Let I be the most advanced image that is back, and V the voters of its membership. A restart needs images from a majority of V, and
proof that a majority of V has ended.

A leader appends a membership only when the previous one is on the disks of a quorum. So a membership without a majority of V could only
have been appended after a joint one was on a majority of V's disks, and then I would show that joint one. Hence every confirmation after
I's membership included a majority of V, and one of those disks is back. Every earlier one precedes I. For the same reason the old generation can never commit again.

| Without | Counterexample |
| --- | --- |
| The membership rule | {A, B, C} moves to {D, E, F}, a lease reaches D and E, and after a cut A and B start first |
| Proof of death | The majority is only cut off, and two generations allocate from the same addresses |
| The nonce in reports | A delayed report of an *earlier* process at a voter's address looks like its successor. Or a survivor's old report hides what it has confirmed since |
| Reports of all members, if a live one is needed for the majority | A has flushed an entry and loses its disk. C reports, then gets the entry from a leader that is cut off from the controller, and completes its quorum |
| `common_index` | A and C confirm an entry, A is restored from a backup, and A and B start first |
| `min_voter_count` | The restarted group confirms on its single disk, and the loss of that one disk loses it |
| One history | A survivor's flows with a disk's newer leases give a block two holders |
| Partition 0 first | An old description in etcd gets new revisions that hide the newer one on the disks |

An old disk is undetectable if nothing that is back has seen its later state: the inputs then equal those of an earlier cut, after which
the group must restart. A collector's own position is no evidence, since it passes batches that no disk needs. So each chunk of events names the log index that a
quorum has flushed, and the collector reports that.

**Independent model-run review:** checked; the proof holds if no disk, etcd or event directory has the later state. It did not cover a collector that has that state and starts after the restart, which was a bug.

A restart now waits for each collector that the image names. A registration is a durable change, and a collector flushes its evidence.

| Wait | Verdict |
| --- | --- |
| For any one collector | Its directory can be from the same backup as the disks |
| For all, without a timeout | The loss of one host with a collector would stop the cluster after the next power cut, against R2 |
| **For all, up to 30 s** | Chosen. A lost collector and one that starts later give the same input until then, like a third disk that is not back |

The shards wait while any partition waits or is proven outdated. A [later fix](bugs/old-disks-without-witness.md) gave them a witness, and made a restart without any collector wait for all disks.

## Look-ups after a restart

Images once lacked the gateways, so a restart reported a delay of a whole edge timeout, and every look-up of the next 30 s was undetermined.
With the gateways and the time of the last packet in the image, the rule for a survivor applies: the delay ends once every registered gateway has no old packet.

## What failed

- With two of three nodes back, the planner forms no replica set, so the restarted group kept one voter and its gate stayed
  closed. The simulator found that. The reconciler now adds whichever nodes are there.
- Requiring a *majority* of ended voters stopped a group of two voters for ever when one ended. What the proof needs is a set that meets every majority.
- A restarted group appended its joint membership, and both incoming voters ended before any disk had it. The only voter on the disks was alive, and could never commit.
  A group now also restarts if every member has ended or reports, and no live one can reach a quorum.
- The batches that a survivor had stamped and not committed wrote their rows and not their records, because the writer looked for them at the readers' position,
  which waits during a recovery. A second cut within those milliseconds lost a lease's record. One seed in a thousand showed it.
- The NAT first ended its leases in timers 1 ns apart, and relied on the store's pacing of overdue timers. Deferred expiry replaced that
  pacing, and deferred timers run after packets. A recovery now has 64 steps of its own.
- A restarted shard waits for a second clock, but logged a tick before that, from an uninitialized offset. Its time jumped by decades, and every manual
  block expired. The simulator did not show it; the first run on separate machines lost 5 of 92 blocks. Reading the offset too early now throws.
- Images did not name the registered gateways. If one started 25 s after the other, the replies that it missed blocked innocent clients. A registration is now a durable change.
- A paused cluster must not run `process_recovery`: its saved set continues the leases that the recovery would end.

## Question for separate machines

SIGKILL keeps the page cache, and the simulator's disk is a model. Does the sequence of writes, flushes and renames keep every confirmed change on a real
file system that loses its unflushed data? And how long does a restart with a million subscribers take? Three nodes for the replicas and one for the client answer that.

Each node had 2 cores and ext4, and ran etcd, a controller, a store node and an instance; two also ran a collector. A power loss killed
them and dropped the unflushed data, and they started again 1 s later. The fourth node ran the gateway, the RADIUS listener and a client
that started up to 200 sessions a second. The network is tunnelled and the processors vary, so the times are only indicative.

| After 20 cuts of all three nodes, then 20 of the same two | Confirmed | Lost or wrong |
| --- | --- | --- |
| Owners and plans of open sessions | 30,697 | 0 |
| Stops | 9,864 | 0 |
| Manual blocks | 59 | 0 |
| Packets whose lease is in the archive | 49,388 | 0, and no block had two holders |
| Look-ups of a random sample of 200 packets | 94 right, 106 undetermined | 0 |

| From the processes' start to the next packet | Time |
| --- | --- |
| All three nodes, 16 cuts | 5.6 to 6.8 s, of which the controller's election takes about 4 s |
| Two nodes, 18 cuts | 0.8 to 7.2 s |
| All three nodes with 1,005,000 subscribers, two cuts, first to last partition | 21 to 24 s, and 15 to 18 s. The target of 10 s is **missed** |

In the other six cuts the next one came first. With a million subscribers the groups had loaded their images after 5 to 6 s. The rest went to
copying them to the other replicas and the instances, and to ending the leases, on two cores per node; it was not profiled.

That power loss tears no sector, and any flush also saves all renames. Only the simulator tests those two.

## The time of a restart

`scripts/large-site restart` kills every process of three hosts on one machine, and starts them at once. These are single runs on four CPUs of a busy machine, with the public rules.

| Step | Before, 20,000 subscribers | After, 250,000 | After, a million |
| --- | --- | --- | --- |
| etcd elects itself | 1.8 s | 1.6 s | 1.8 s |
| The ended controller's lease expires | 3.5 s | 0 | 0 |
| The controller collects the nodes' reports | 1.1 s | 1.1 s | 1.1 s |
| Images load, instances load the rules | 1.9 s | 1.7 s | 2.2 s |
| Leases end, until the last probe passes | 0.4 s | 1.0 s | 4.9 s |
| **Total** | **8.7 s** | **5.4 s** | **10.0 s** |

On 16 vCPUs of an AMD EPYC machine, whose other 16 ran another benchmark, a million subscribers took 5.4 s to the first packet, 5.7 s to the last of 256, and 6.9 s to
full redundancy, in both of two cuts. Every session was back.

A restarted etcd gives every lease its whole time again. A controller that has the holder's address now takes the key at once, since two processes never hold
one address. That needs a fixed port, as the systemd unit has. The last step is CPU time, about 20 µs per lease in all processes, so more CPUs divide it.

## Cost

These are three alternating runs of `bench --workload mobile --rate 400000 --flows 400000 --duration 8s`, with and without `--memory-only`,
**on a busy machine** (a load average of 60 on 32 cores). A quiet machine has not measured it.

| | `--memory-only` | With disks | Target |
| --- | --- | --- | --- |
| Bytes written per packet, by all store nodes | 0 | 0.015 to 0.017 | Under 2: met. The full log would write 78 per replica, by calculation |
| Busy time of store nodes and instances | 29.0, 30.9, 31.0 s | 31.9, 33.2, 32.9 s | Under 3% more: **not shown**; the medians differ by 7% |
| Of which the store nodes | 13.2, 15.3, 14.9 s | 14.6, 15.4, 15.0 s | |
| p99 | 16, 12, 9 ms | 14, 133, 13 ms | Under 0.5 ms more: **not shown** |

Most of the difference is in the instances, which write nothing. The timed part had no flush, because every subscriber had its block by then, so
these runs do not measure the release gate.

Three later pairs ran at the same time on the same four CPUs of a busy machine, so that both runs of a pair had the same noise: 100,000 flows, 60,000 packets/s, 10 s.

| | `--memory-only` | With disks | Target |
| --- | --- | --- | --- |
| CPU time of store nodes and instances, µs per packet | 16.77, 17.85, 17.46 | 16.27, 17.93, 17.50 | Under 3% more: met, with at most 0.4% |
| p99, ms | 12.3, 8.1, 13.0 | 13.5, 7.6, 13.7 | **Not shown**: the noise exceeds 0.5 ms |
| Bytes written per packet | 0 | 0.07 | Met |

They had no flush either. Four pairs then ran at the same time on the halves of an otherwise idle 32-vCPU machine, which swapped after each pair: 400,000 flows, 600,000 packets/s, 5 s, all verified.

| | `--memory-only` | With disks | Target |
| --- | --- | --- | --- |
| Busy time of store nodes and instances, s | 22.50, 23.45, 22.55, 23.37 | 22.67, 23.05, 22.17, 23.69 | Under 3% more: met, with −1.7 to +1.4% |
| p99, ms | 1.68, 1.73, 1.68, 1.72 | 1.69, 1.70, 1.67, 1.78 | Under 0.5 ms more: met |
| Bytes written per packet | 0 | 0.016 | Met |

Four pairs at twice the rate differed by −2.6 to +1.9% of the busy time, but missed the latency limit with and without disks. The timed parts had hardly a flush.
[`reattach`](reattach.md) measures the gate.
