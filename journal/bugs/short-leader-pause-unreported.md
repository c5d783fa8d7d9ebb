# A wait of 50 to 150 ms in a paused leader's socket had no event

**Found** while fixing [the look-up of delayed packets](hairpin-delay-proves-nobody.md); 6840d52 has the first test.

**Symptom.** After a pause of 100 ms, no `packets_delayed` event covered the packets from the socket, so a port look-up could omit their sender.

**Cause.** Each partition measured the intervals between its own polls. An idle one is polled every 100 ms, so only 150 ms counted as a pause.

**Fix.** The socket belongs to the node, which runs every 10 ms for its heartbeats. `InputDelayTracker` measures the node's intervals, and
each adds to the edge's wait, without a threshold.

**Test.** In `EventLogTest`, `ReportsAShortWaitInThePausedLeadersSocket` and `ReportsAPauseOfTheLeaderOnlyAboveTheLimit`.

**Cost.** Idle intervals count too, so a delay of 40 ms can have an event. A store node wakes every 10 ms even if its heartbeats are rarer.
