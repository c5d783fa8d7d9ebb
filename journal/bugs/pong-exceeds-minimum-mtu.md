# At an MTU of 576, a working link counted as cut

**Found by** an independent model-run test of sustained faults.

**Symptom.** After a cut of 3 s, `status` stayed `degraded` and named the link between a store node and the gateway. 2b51db1 was unaffected.

**Cause.** A `Ping` to an edge was padded to 576 bytes. The `Pong` repeats the padding and has two more bytes.

**Fix.** The padding follows from the size of the `Pong`.

**Test.** `PeerMonitorTest.HeartbeatOfAnEdgeAndItsAnswerFitTheMinimumMtu`.
