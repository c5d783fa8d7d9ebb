# A gateway thread forwards almost nothing under more input than it can read

**Found by** an independent model-run test of a gateway at its limit.

**Symptom.** One VXLAN thread carried 1.0 to 1.2 million small packets/s of 50,000 subscribers. Offered 1.5, 2.5 and 4 million, it forwarded 12,000, 800 and 300.

**Cause.** Each turn read 4,096 packets, and had a [budget](../gateway-saturation.md) for about 270 sends or 1,200 timeouts. The queues grew until every first packet
was late, and the timeouts then took the whole budget. The priority of reading bought nothing, because the kernel dropped any subscriber's packets anyway.

**Fix.** If the reads have not emptied the kernel's queue within 400 ms, `TurnBudget` suspends its bound for 4 s, or until that queue is empty.
Every 250 ms of a suspension, the reads have priority for 15 ms of their time. A fixed phase of the suspension failed, because its turns last up to 50 ms and skipped it.

| Attempt, offered 1.5 to 4 million packets/s; single runs on a busy machine | Forwarded |
| --- | --- |
| Forwarding gets as much time as the reads, and timeouts have a budget of their own | 50,000 to 66,000: the time went into queueing packets that then timed out |
| The suspension, with that second budget | 415,000 to 840,000 |
| The suspension alone, which was kept | 360,000 to 800,000 |

**Test.** `TurnBudgetTest.InputThatIsFasterThanReadingLeavesTheGoodputNearTheCapacity` and `BystandersAreSparedAgainOnceTheFloodCanBeRead`.

**Cost.** A flood that falls to a readable rate, but stays above the capacity, costs bystanders packets for about 0.3 s more (`TurnBudgetKnownIssueTest`), and for up to 4 s if it stays near the rate of the reads.
The short attempts were tested only in the model. Their cost in goodput was not measured on a real thread.

**What remains.** That goodput is the capacity with fair queues, about 0.6 of that without: `push_packet`, `pop_packet` and `get_account` miss the cache, and take 36% of the thread.
So a thread that a disturbance has overloaded can stay so at a load between the two. One run forwarded 500,000 of 800,000 packets/s. `SaturatedThreadKnownIssueTest` expects that.
