# With `limit_action = "drop"`, an evicted flow's signature could pass

**Found by** the independent check, with Linux sockets and a buffer limit of 64 KiB: the server read 17 signatures of a `drop` rule in about 570 connections.

**Cause.** A flow's next data cleared the mark of its eviction. If that segment then had no room for its copy, it was dropped without blocking the flow, and its retransmission passed without the evicted partial match.
A retransmission near `stream_depth` also cleared the mark without effect, and a bare ACK took the flow out of the invariant.

**Fix.** With `drop`, any data within the depth blocks an evicted flow, before any other decision.

**Test.** `IdsNormalizerTest.WithLimitActionDropAnEvictedFlowIsBlockedEvenIfItsSegmentHasNoRoom` shows the lost mark. A property test with random senders did not reach the miss itself, and was dropped.
