# Idle connections keep nodes from reconnecting

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With 4,000 idle connections to each store port, traffic did not resume after a cut of 2 s. 2b51db1 resumed.

**Cause.** The limit of 256 unproven connections gave each 250 ms. A peer waited 4 s in the listener's queue, and abandoned its connection first.

**Fix.** A connection that has sent no greeting gives way at once. A flood of recorded greetings still has the old effect, because
the many peers of a large cluster need that time.

**Test.** `SocketTransportTest.IdleConnectionsNeverPauseTheListener`. `SocketTransportKnownIssueTest` shows the **open** case.

**Cost.** A peer that is descheduled between its connection and its greeting, while 256 others connect, must connect again.
