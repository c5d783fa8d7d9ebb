# `restart` kills a store node after another has crashed

**Found by** an independent model-run test of the operator's commands at 122c68b.

- **Symptom:** With three store nodes, one crashed after the health check, and `restart` killed a second one 0.3 to 4.4 s later. Every group lost its majority. With one replica, a `drain --cancel` during a pause of the supervisor let it kill the only copy.
- **Cause:** The health check preceded the library check and the drain, which have no short bound.
- **Fix:** The request names the nodes that had ended before the check, and whether the node must be drained. The supervisor checks both directly before the kill. After a refusal, `restart` cancels its drain and waits for health again. A crash during the repair after a kill still costs the majority, as any second failure does.
- **On the way:** The supervisor first waited 60 s for a crashed controller, so `down` failed; an independent model-run test of the fix found that. It now refuses after 2 s.
- **Test:** `restart_race_test`. Each case failed without its fix.
- **Cost:** One status request per process, and two fields in protocol 6.
