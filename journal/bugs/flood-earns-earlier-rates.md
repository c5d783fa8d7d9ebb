# A flood over several partitions earns shares before it is detected

**Found by** an independent model-run test of the edge's credits.

**Symptom.** With 8 to 32 partitions on one full uplink, 500 new subscribers delayed the earlier ones by 3 to 8 s.

**Cause.** Each partition sees a small part of the flood, and took longer to detect it than the 300 ms after which a sample counts as an earlier rate.

**Fix.** No sample is taken, and the clock of `EarlierRates` stops, while a packet has waited for over 50 ms.

**Test.** `SlowUplinkTest.FloodEarnsNoSharesBeforeItIsDetected`.

**Cost.** A subscriber that starts while a stall's backlog drains has no share until it has drained.

## With 32 partitions on 50 Mbit/s

Earlier subscribers still waited 3 to 11 s. Two amounts were per partition, although the partitions share the link. The detector's margin of 1 ms of cost was 3 s of one partition's part of it,
and the minimum credits alone exceeded its rate. On a full uplink, the partitions now divide both, down to about ten packets and one packet.

| The earlier subscribers' longest delay in the model, ms; by the link's queue | 5 ms | 30 ms | 100 ms |
| --- | --- | --- | --- |
| Before | Not run | 1,022 | 1,081 |
| The margin alone | Over 3,000 | 286 | 436 |
| Both | 483 | 103 | 100 |

**Test.** `SlowUplinkTest.FloodOverManyPartitionsSparesEarlierSubscribers`. On real processes on a busy machine, the finder's case fell from 2.9 s to 0.6 to 0.8 s in three runs.

**Cost.** The flood gets about 5% less of the link.

**Open.** With a queue of 5 ms and a cluster that needs 15 to 50 ms, the model's delay is still seconds (`SlowUplinkKnownIssueTest`). Probably the partitions' resent segments, which are not paced, overflow the queue again.
Counting a loss of over 20% as a full uplink gained little, and dividing the margin after any loss nothing.
