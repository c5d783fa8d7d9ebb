# Review of the changed fault tests, limits, cryptography and DEFLATE decoder since b1cef68a

An independent, model-run review by a reviewer who wrote none of these changes. It read the changed tests, workloads and promises, and ran
only what it names as run, once each on a busy machine.

## Fault tests

| Test | Change | Verdict |
| --- | --- | --- |
| `ScanProgressTest`'s `RejectionsBlockAtOnceInAStallAndALoss`, `LossAffectsNoLaterAttempt`, `MomentaryLoss…` and `LossBeforeTheFirstAttempt…`; four `ScanFaultTest`s; two cases of `scan_detector_test.py` | Expect an alert for a window after a loss, and the block afterwards | Allowed by issue 38: a scanner gets "a block or an alert". They are weaker against scanners, and stricter for innocent sources |
| `EachUnknownAttemptCountsAsOneAnswer`, `ScanMigrationTest` | The boundary is at 25 of 100 instead of 120 of 480; the loss is an operation | As strict |
| `ScanFaultPropertyTest` | Sources need no earlier answer. Each makes a last attempt | Stricter in its workload. That attempt emits `scan_withdrawn`, which is late by the documented rule |
| `gateway-demo` | Scans before its faults | Follows from that rule. Only `scan_detector_test.py` still blocks after a real loss |
| `ExpiryPacerTest`, the periodic timers | Microseconds for seconds; a repeating timer | As strict; stricter |
| The timers of one deadline | An expected failure became an assertion of the large batch | **Weaker:** nothing tested the halt. `TimerBatchKnownIssueTest` does now |
| `lossy_path.py` | Delivered any oversized segment the second time | **Weaker:** that could hide a gateway that drops shorter retransmissions. It now does so only if the sender has tried no shorter one since the refusal. Both tests that change the MTU were run, and pass |
| `UpgradeTest`, `BuildOutageTest` | Lost the cases of the comparison; stand-ins exist by default | Issue 46 allows the deletion of the comparison. **Weaker** beyond that, because four faults and the outages' return of the old build went with it. Restored, and they pass; see below |
| The simulator's oracle, wire monitor and random runs; `model_check.py` | No exception for a lost build; builds always change their operations | Stricter |
| `PacketSchedulerTest` | 1 s after a flood, 700 ms after a loss of capacity, 3% late, replies at 1% of the capacity | Stricter. These are the four limits that the [last review](review-of-the-speed-work.md#overload) found weaker. When a flood moves, heavy bystanders may wait 200 ms; the shedder's test named a maximum only for light ones |
| The simulator's network | Optional shared CPUs | As strict: no existing timeout changed, and only `SaturationTest` enables them |
| `nat64_chain_test.cc` | Ignores `community_id` | As strict: the field is new, and a hash of addresses that differ |
| `policing_record_test.py`, `LimiterArrivalTest` | Delayed reads, cyclic senders, the whole burst, any order | Stricter |
| `PlanSelectsThePool…` | A UDP mapping moves | The former assertion contradicted the manual |
| `upgrade_test.py` | A rollback, and a refusal only after `--finalize` | Allowed by issue 46 |
| `src/bench` | `reattach`; other default topologies; no fair queue in a generator on a leader's CPU | No existing workload's traffic changed. Such a generator now defers what it queued, so it does not measure the fair queue |
| `LaterLossesEndNoBlockByRejections` | Waits for a window first (07ce99b6) | Allowed by issue 38; it asserted the wrong block that is described below |
| `EachUnknownAttemptCountsAsOneAnswer` | Deleted by that commit | Its history now always ends the block. **Slightly weaker:** the ratio still decides after a loss of hairpin packets, and that test has no exact boundary (24 and 25 of 100) |
| `test_every_packet_of_an_overload_is_forwarded_or_counted` | Ends the stall only after the input is read (d8cdb929) | **Slightly weaker, and a change of timing after a failure.** The product was right: the log counts all 54,000 packets, 9,645 of them under the documented reason `overload`. But the test no longer counts input that meets a full queue after a stall. A second case with the former timing, which allows that reason, would restore it |
| `export_test.py`, `power_cut_test.py`, `PeerMonitorTest` | Waits for a killed collector's exit; a shared set-up; an overloaded peer answers every heartbeat | As strict |
| The new tests of `reattach` and of an overloaded shard | No check of `unintended_drops`; none of the throughput | They replace no test. The shard's omitted assertion had failed, with 13 of 365 packets/s, and has no expected-failure test |
| `api_test.py` | Reads during a recovery (16354cda) | New. The fix withholds the answer, which is the safe side. The loop over status 503 has no timeout |

The restored upgrade cases are a paused instance that was unassigned, one that resumes, one that has reached one of two shards, 600 uncommitted batches,
and all 27 outages without a kept program. The first needs kept programs: without them, the controller leaves the old build before the fault.

## Promises that became weaker

| Promise | Change | Ground |
| --- | --- | --- |
| Rejections block during a loss | Only an alert, for every source | Issue 38, must-show 1. Its design says "Rejections still block", which the subset rule contradicts |
| A new build with equal operations continues after the old one's loss | The partition waits, unless a host has kept the program | Issue 46 |
| A bucket's late tokens last 32 s | A new leader can lose one trip's tokens; a full history loses more | The full table is a stated resource. **None** for the new leader: issue 38 says that the cluster's delay costs nobody a packet |
| Overload drops only for memory, or after 10 s | Also if the thread falls behind, from sweeps, and after 0.5 s in a flow that has overflowed | Issue 43 |
| A scan across a backlog alerts only for half the targets | Other sources can get an alert | A finite table; it replaces a missed scan |
| A block outlasts a later loss | A loss within a window after it, a planned stop included, ends it | Issue 38's subset rule |
| A subscriber within its share loses nothing in a flood | Thousands of new subscribers leave an earlier one less than its rate | **None.** Issue 43 asks for `reattach`, so this is an open bug |
| Recovery time | A new limit for more busy nodes than CPUs | CPU time is finite |
| A change of the pool is a drain | Without `drain_timeout` | None. The page now says what the code does |

## Limits

**The safe side for every source.** The two histories are the same input after a crash, and when the kernel drops packets. There the proof holds, and tests assert the alert.

It is wider than the proof for shedding. A live gateway has read each packet that it drops, but reports only a time. So one dropped packet of any subscriber
withholds, for a window, the blocks of its partition's subscribers and of all remote sources, even for 10,000 rejections. A flood thus turns blocking off, which the journal
had rejected earlier. A count of the dropped packets, or a fixed bitmap of their sources, would narrow that with finite memory. Issue 38 accepts an alert, so no promise is broken, but this part is **not inherent**.

It was also too narrow in one case. If targets reject 100 attempts and then answer 40 of them, the block ends. If the cluster lost those answers, it stayed.
That broke "lasting blocks with faults are a subset of those without" (`LossOfAnswersAfterRejectionsLeavesNoLastingBlock`, run before the fix). Since 07ce99b6, a loss within a window after any block ends it.

**Exact timers with one deadline.** The wait is inherent: no stamp lies between them. The halt is **not**. Its 240 MiB is the size of one message, and memory can be free; a result in several
messages needs no checkpoint between the timers. 7,681 timers with a record of 32 KiB each halt a partition (`TimerBatchKnownIssueTest`, run).

## Cryptography

It was only read, and no fault was found.

| Topic | Finding |
| --- | --- |
| Nonces | One `Encryptor` has each secret, and its counter cannot wrap. Secrets come from a TLS exporter, from a random ID that gets one challenge, or from a hash chain. Each of the three datagram channels has its own |
| Data limit | A key covers 2^22 counters of at most 64 KiB, so about 2^34 blocks. RFC 7253 allows 2^48. Nonces have 96 bits, and tags 128 |
| Tags | The library compares them. No plaintext is used, and no replay window or epoch moves, before that. `LinkFormatTest` compares with OpenSSL's OCB |
| libgcrypt | It is initialized once, before the first handle. Any other error is fatal. Nothing tests a kernel in FIPS mode, where OCB is not approved |
| After `key retire` | A connection without a proof of the new key is aborted, as is a handshake that completes later. A proof covers that connection's secret of one direction, so it cannot be relayed or reflected. Old sessions are forgotten, and the challenge changes |
| What the old key keeps | Recorded datagrams, and whatever its holder changed before. Tokens outlast a rotation, so the page now names `token list` among the checks |
| Tokens | 256 random bits, stored as SHA-256. The comparison is of hashes, so its time reveals no secret. Each request waits for a linearizable read that began after it, and fails without etcd. A request that is already authenticated completes after a revocation |

## DEFLATE decoder

Reading found no access out of bounds: the input's 24 B of padding cover 57 bits and a load, and the output's 274 B cover a match and its last copy.
It accepts what zlib accepts, including a single code, an empty distance code and distances beyond the header's window.

A separate generator wrote 40,000 raw streams with random codes of up to 15 bits, and flipped a bit in half of them. Under ASan and UBSan, each of their
random segments gave zlib's bytes and verdict; 32,111 streams had no error. The wrappers were only read.

Two remarks remain. `codes_` points into the object, so a copy would dangle; nothing copies one. And as before this decoder, a raw stream whose first byte ends in the
nibble 8, which a stored block's padding can do, is taken for a zlib stream and is malformed. A client that then tries raw DEFLATE would read a body that the IDS does not.
The IDS has since been changed to try that too.
