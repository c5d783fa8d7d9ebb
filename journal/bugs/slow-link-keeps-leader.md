# A leader with an overloaded link keeps its partitions

**Found by** an independent model-run test of sustained faults.

**Symptom.** With one host's uplink limited to 10 Mbit/s for 7 s, its partitions stalled for the whole fault, and `status` said `unavailable`.

**Cause.** `StreamMonitor` counts a link as failed only if it delivers nothing, so no replica looks better than the leader.

**What failed.** One attempt counted a node as slow while half of its connections left probes unanswered for 100 ms, so that the rules for descheduled
nodes applied. It started 14 moves in 20 s, the delay still grew to 15 s, and all three tests of `SlowLinkTest` failed. A handover's messages
use the same backlogged connection. A fix must also tell a node's slow link from an overload of all links, where a handover would only add elections.

**Fix.** The followers decide, so nothing has to leave the leader. A follower treats its leader as failed if a probe has waited 300 ms while bytes keep arriving, and
full-size probes within a quorum without that leader are prompt. A busy leader sends no bytes, and so does not qualify. The node gets no leadership back for 15 s.

An idle follower's link always looks prompt, so the comparison cannot exclude that the load would overload any leader's link. A node therefore blames only one peer
per minute, and a general overload costs at most one election per group.

**Cost.** A link that stays limited is tried again every 15 s, and each try delays its partitions by up to 1 s. The slow-node rule makes the same trade.

**Test.** `OverloadedLinkTest`.

## Only one follower saw the congestion

`FaultMatrix.leader-slow_uplink` failed twice in CI, with delays of 1.4 and 2.1 s. The logs of both runs have the first follower's verdict after 0.45 s, and the second's after 2 s or never.
The second refused every pre-vote, because its leader was alive. The test's queue holds only 20 ms, so the link drops packets, replication changes to UDP, and a connection is late only if it
loses a segment. The simulator's limited link had a long queue, and delayed all connections alike.

Both followers had marked the link as lossy within 0.4 s. My first fix let such a follower join another's campaign. The test then failed again, on an idle machine, with 1.6 s:
neither connection was late, so nobody campaigned. Now loss is a verdict by itself, if the quorum's links lose nothing. A busy leader does not qualify, because heartbeats have their own
socket. **Test:** `PartlyCongestedLinkTest`.
