# Idle connections keep nodes from reconnecting

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With 4,000 idle connections to each store port, traffic did not resume after a cut of 2 s. 2b51db1 resumed.

**Cause.** The limit of 256 unproven connections gave each 250 ms. A peer waited 4 s in the listener's queue, and abandoned its connection first.

**Fix.** A connection that has sent no greeting gives way at once. The others keep that time, which the many peers of a large
cluster need. At first a recorded or truncated greeting got it too. Now TLS must have verified the greeting's binder, and its nonce must be new.

**Test.** `SocketTransportTest.IdleConnectionsNeverPauseTheListener` and `ClusterKeyTest.RecordedOrTruncatedGreetingsNeverPauseTheListener`.

**Cost.** A peer that is descheduled between its connection and its greeting, while 256 others connect, must connect again. The nonces take up to 2.4 MB per process.
