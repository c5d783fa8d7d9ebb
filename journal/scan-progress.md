# Judging scans by progress records

## Problem

The detector guessed from six bits of a stamp's time whether answers could still be inside the cluster. Each wrong guess had bred a
special case: timeout extensions, late loss reports, presumed answers that counted only below twice `threshold`, polling reviews, a
table of hairpin sources, and a second copy of every remote target. Five known issues remained, with wrong blocks and missed scans.

## The rule

An attempt has two deferred timers. The first runs once `complete_until` has passed its stamp, so the attempt has left. The second runs
once `complete_until` has passed that moment by `attempt_timeout`. The attempt then fails, or is *unknown* if the last loss is not
before its arrival. A block needs a scan with all unknown attempts answered, and an alert a scan with all of them failed.

## Dating the outcomes

The rule alone does not make delays harmless, because a stall releases outcomes together.

| Option | Result |
| --- | --- |
| The time at which an outcome is known | A stall of 28 s turns 96 failures per window into 140. Rejected on paper; `StallThatReleasesFailuresTogetherMakesNoScan` has the case |
| The reply's arrival, at most the attempt's plus `attempt_timeout` | A stall still moves 63 s of rejections into 60 s. Rejected on paper |
| The attempt's arrival for every outcome | A page load whose first 100 attempts are silent is a scan before its later answers count. Rejected on paper |
| **The attempt's arrival for replies, plus `attempt_timeout` for timeouts** | No delay changes these times. Chosen |

Outcomes are then recorded out of order. `Evidence` counts them in 110 slices, 60 to a window, and searches every window that contains a new
failure. The window that ends now keeps its exact count, so capture time has the same results as before. An answer or an unknown
attempt that arrived before a detection counts against it, and withdraws the block unless another window is still a scan.

Slices alone would miss a scan of exactly `threshold` targets in 59.5 s. Recounting a source's rows at that boundary would let
one source cause hundreds of row visits per packet.

## What the oracle found

`scan_oracle.h` applies the documented rule by brute force to the traffic without faults. Its first 600 seeds showed:

- An alert was lost when an attempt of the source, and not a review, cancelled a waiting detection.
- Blocked subscribers' refused attempts look like an outage in a network without any other answer. That is a documented limit, so the
  generated traffic has one ordinary subscriber.
- A target that fails again moves to its later time, and is missing when a delayed window is judged: 1 of 6,672 scanners. An exact count needs
  every failure of every target. The oracle now counts such a source as marginal. My first guess for that seed was wrong, but found another gap:
  pending attempts counted as answers during a stall, and nothing judged that window again. Such a block is now provisional instead.

The traffic model `BurstBeforeAStoreStall` still failed with the rule. The outage estimator took the stall's missing answers for a collapse.
Those answers precede the timeouts in one slice, so a slice with twice the usual answers now starts no outage.

## Results

With 1,000 seeds in the harness, each of 16,000 sources ran without faults, with delays, and with losses:

| Sources | Count |
| --- | --- |
| Blocked without faults | 7,023 |
| Blocked only with delays, or only with losses | 0 |
| Blocked without faults, and not with delays; all are within the oracle's tolerance | 28 |
| Certain scanners with losses: blocked, only suspected, missed | 5,006; 1,547; 0 |

In the simulator, 120 runs with pauses, cuts, shedding and gateway crashes had no violation. Three generated captures with `threshold = 3` gave
the same 1,708 events and the same listed state as af29a0e. On a busy machine, `bench --in-process` took 111 and 117 ns per packet in the detector
for `mobile` (af29a0e: 199 and 97), and 215 and 181 ns for `connections` (200 and 177), so any difference is within the noise.

## Inherent limits

- **Lost answers.** A scanner's silent targets and a client's lost answers give the same log. The source gets an alert, and no block
  (`ScanThatLostAnswersCouldExplainIsOnlySuspected`).
- **A gateway that is gone.** The leader has the same input whether or not a static route still sends answers there. Timeouts only alert until it
  returns or is forgotten (`AnswersThatAreRoutedToACrashedGatewayBlockNobodyUntilItIsForgotten`).
- **A backlog.** Its length is unbounded, and memory is not. Once a source's answers are forgotten, a busy server and a scanner have the same state, so
  both get an alert (`ScanThatOutlastsItsAnswersIsOnlySuspected`). Evidence lasts 60 s beyond the window, which is two default edge timeouts. The
  earlier tables kept it for an hour or a day, but a packet that waits for over an edge timeout is lost now.
- **Attempts that are lost before their stamps** leave no record, so they cannot count for their source. Withholding every block by rejections for a
  window after any loss would let a flood disable the detector.

**Independent model-run review:** checked; the first two proofs hold. The third holds for an alert instead of a block, but a scan that is missed after 60 s, with memory free, is **no inherent limit** (`ScanBacklogKnownIssueTest`). The fourth has two such histories but does not take the safe side, nor does a block whose late answers are lost (`ScanLostAnswerKnownIssueTest`). The target that fails again was a bug too. The next three sections followed from this review.

## Losses that leave no trace

An attempt that a gateway loses before its stamp, and a late answer that it loses, are in no table. The property test lost neither. Once it lost
attempts, 2 of its 20 seeds blocked an innocent source.

| Option | Verdict |
| --- | --- |
| Gateways report their lost attempts by source | A gateway that crashes reports nothing, and a flood with forged sources fills any summary |
| No block for any window with a loss | The only rule that is safe for every source. But rejections must block while a gateway is gone, and a block must outlast a planned stop, which is a loss too |
| That rule for each source that has had an answer | A gateway's start is a loss, so for a window after it no scanner with one open target was blocked. Three simulator seeds showed that |
| **That rule for each source that has had an answer, and was active at the loss** | Chosen. Nearly every client is one |

A partition or shard keeps the latest loss that any operation has told it. Timers for every source with a rejection would double the operations of a scan,
so a block is checked by the source's next attempt, or by a review that it has anyway. A scanner with one answer now gets only an alert until a loss has left its window.
A source whose answers were all lost, or whose first attempts were, can still be blocked (`ScanLostAnswerKnownIssueTest`): that needs a decision between the subset promise and the two above.

### The safe side for every source

**Proof of the limit.** A scanner gets 110 rejections just after a loss. A client first makes 40 attempts that would be answered, all of which the loss takes, and then gets the same
rejections. The log is the same, and a gateway that has crashed cannot say more. The first should be blocked and the second must not be, so neither is: both get an alert
(`NewSourceIsOnlySuspectedUntilALossHasLeftTheWindow`, `LossOfTheFirstAttemptsOfASourceStartsNoBlock`). The second option of the table is therefore the rule, and the exemption of sources without answers is deleted.

Its cost is that no scan is blocked while a static gateway is gone or a partition sheds, nor for a window afterwards. Any partition's loss counts for remote sources. Three things bound it:

- A progress record says when its loss can have begun. So a stop or a crash over a window after a block leaves it, which the latest loss time alone could not show.
- A block is exposed for only one window after its event. Blocks by rejections were first exempt from that, which was wrong: answers to the retransmissions end such a block too, and a loss can take them.
- A gateway that starts before the partition's first packet is no loss.

Each partition posts its losses to every shard, which keeps 14 intervals. A block is compared with them whenever it is read, so a loss visits no rows.
The property test now loses attempts of sources without any answer too. With losses in its 20 seeds, 29 of 118 scanners are blocked and 89 only suspected; the former rule blocked about three quarters.
Shedding is no such loss any more: see [Naming the shed packets](scan-shed-packets.md).

**Independent model-run review:** the proof holds for a crash and for drops in the kernel, but not for shedding ([review](review-of-the-features.md#limits)).

## Targets that fail again

A window needs only to know whether a target failed in it. So a target still counts at its last failure, and `RepeatCounts` adds it to the earlier
windows, by their last slice. A mask of 64 bits in the target's row says which those are, so failures can come in any order and be withdrawn.
The oracle no longer tolerates such targets.

## Scans across a long backlog

A shard cannot tell an idle partition from one with a backlog, so it cannot know how long to keep its targets. But a backlog divides a scan in two parts,
and one has half of the threshold. So a source that reaches half gets a row of 40 B for a day, and a failure whose window has forgotten targets raises an alert
if its source has such a row for that time, or half a threshold of such failures. Keeping a summary of every source instead would fill `max_sources` in any busy shard.

A row that expires, or finds the table full, now leaves its time in one of 4,096 permanent rows by hash. So no length of a backlog and no number of sources hides a scan.
The price is an alert for another source of that hash whose failure is over 60 s late.

## Memory of the UDP servers

The summaries of answered UDP flows lasted 24 hours, in up to 250,000 rows per partition, so a soak with ever new servers grew for its whole
length. A lifetime by the number of flows would forget a server that has one flow in each of 200 partitions. They are now a 4-way cache of
4,096 rows, 0.85 MB, in which a new server replaces the one with the fewest flows.

## Tables with deferred expiry

Packets wait for overdue exact timers after a stop. `sources`, `services`, `reputations` and the two tables of refused flows are now deferred: their readers
compare the time, or an overdue row only prolongs a memory of hours. `targets` stays exact, because its timers keep the count of the window that ends now.
So does `missing_answers`, whose overdue row would spare a source in a stall.

## Each table at its limit

| Table (row size) | Behaviour |
| --- | --- |
| Flows (40 or 64 B) | Above 3/4, dropped and timed-out attempts are forgotten, and each possible answer to their sources then withdraws its target. When full, a new flow counts as an unknown attempt, blocks apply, and attempts to unmapped ports fail. Possible replies to an uncounted UDP flow are unknown too, and are not blocked |
| Translated UDP flows (32 B) | They identify late replies for `window` after a flow is forgotten. At `max_subscriber_flows`, or `max_remote_flows` for those without a packet of the subscriber, no datagram of a remote host whose flow got no row is evidence |
| UDP servers (0.9 MB per partition) | They identify late replies of 16,384 servers for 24 hours, except for DNS. A new server replaces one with few flows, which moves to a Bloom filter (up to 1.2 MB). A match can also be a probe from the server's port, so it is not counted, but a block applies |
| UDP senders (40 B) | At the limit of their flows, every datagram to a host whose endpoint got no row is a response |
| Services (56 B) | At `max_targets`, the timeouts of a subscriber whose answer got no row are unknown, for services without a row |
| Reputations | At `max_sources`, the timeouts of a subscriber whose answer got no row are unknown for 5 minutes |
| Refused datagrams (56 B) | At `max_remote_flows`, later fragments pass |
| Sources (88 B, and 256 B each for answers and failures) | New sources are not counted, and get only alerts for a window once they have a row. A manual block is always added |
| Targets (80 B, and 512 B for a source that repeats them) | New targets are not recorded. The last quarter is for sources that are halfway to `threshold`. Above half, a delay can hide targets that have left the window |
