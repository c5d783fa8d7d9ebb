# Idle connections end an AF_XDP gateway

**Found by** an independent model-run test of the gateway.

**Symptom.** 5,000 idle connections to the metrics port used up the descriptors, and the gateway exited when it
next opened a netlink socket.

**Cause.** The metrics server accepted every connection and queued it for two threads. The nodes' own ports had the
same fault: they closed a connection without a handshake only at a later accept, and had no limit on their number.

**Fix.** The metrics server keeps 32 connections, and a transport 256 without a handshake. A new one replaces the
oldest idle one, so a flood cannot lock out a scrape or a peer. A transport gives the oldest 250 ms first, because
a thousand nodes may connect at once.

**Test.** `MetricsServerTest.IdleConnectionsNeitherAccumulateNorPreventAScrape` and
`SocketTransportTest.IdleConnectionsNeitherAccumulateNorLockOutAPeer`.

**Cost.** During a flood that fills the kernel's backlog of 4,096, a new peer waits up to 4 s (calculated).
