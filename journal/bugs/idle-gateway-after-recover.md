# An idle gateway lost its first packets after `recover`

**Found by:** an independent model-run test of the core.

**Symptom:** Long after a recovery, the first packets to each partition counted as lost.

**Cause:** The edge sent them to the old generation, and must not repeat what that may have stamped.

**Fix:** After 2 s without contact, an edge with nothing in flight probes the leader first. A recovered leader also probes
each gateway that its state lists.

**Test:** `IdleEdgeRecoveryTest.EdgeThatWasIdleLosesNoLaterPacket`.

**Rerun:** The reproducer passes.

**Cost:** One more round trip for a partition's first packet after 2 s of silence.
