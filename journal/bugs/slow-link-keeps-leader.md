# A leader with an overloaded link keeps its partitions

**Found by** an independent model-run test of sustained faults.

**Symptom.** With one host's uplink limited to 10 Mbit/s for 7 s, its partitions stalled for the whole fault, and `status` said `unavailable`.

**Cause.** `StreamMonitor` counts a link as failed only if it delivers nothing, so no replica looks better than the leader.

**Not fixed.** One attempt counted a node as slow while half of its connections left probes unanswered for 100 ms, so that the rules for descheduled
nodes applied. It started 14 moves in 20 s, the delay still grew to 15 s, and all three tests of `SlowLinkTest` failed. A handover's messages
use the same backlogged connection. A fix must also tell a node's slow link from an overload of all links, where a handover would only add elections.

**Test.** `SlowLinkKnownIssueTest.LeaderWithAnOverloadedLinkHandsOverWithinOneSecond`.
