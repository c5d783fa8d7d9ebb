# Copies of RADIUS requests undo later changes

**Found by** independent model-run tests of the clients' record, of durability and of the connectors.

**Symptom.** A listener that was cut off for over 5 minutes returned addresses to earlier owners and plans, and so did a client that had kept a request that long. A retransmitted Interim-Update undid
`set-plan`. After a power cut, a repeated Start revived a stopped session.

**Cause.** A request that was dated over 300 s before the last one counted as a step of the client's clock. An Interim-Update of the last request's
second was always applied. `ended_sessions` was not durable.

**Fix.** `RequestHistory` keeps each address's latest arrival time less Acct-Delay-Time, and a hash of each bearer's last Interim-Update. A clock step explains only a request
that was sent since. The row lasts 24 hours, and both tables are durable.

Ordering by the arrival time alone was rejected: a listener whose clock is behind would lose new requests. So was ignoring every request that has waited
for long, which a wrong clock would turn into ignoring all.

**Test.** `LiveRuleTest.CopiesThatWaitedInAListenerChangeNothing`, `RequestsThatWaitedInTheClientChangeNothing`, `RepeatedInterimUpdateUndoesNoCommand` and `StopOutlastsAPowerCut`.

**Cost.** A row of 64 bytes per address. The expiry of either row is a durable change, at most one flush per progress record.
Above `max_sessions_per_partition` such rows, new ones last 10 minutes.
