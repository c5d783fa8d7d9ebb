# A gateway reported a removed function's drops as a new one's

**Found by:** a model-run review.

**Symptom:** After function IDs wrapped, a new function showed old drops.

**Cause:** Counters were keyed by ID and never removed.

**Fix:** A change of the functions, also by a new cluster, removes the counters of every ID that is gone or has another
function.

**Test:** `GatewayWorkerTest.FunctionWithAReusedIdInheritsNoDrops`.

**Rerun:** The reproducer passes.

**Cost:** None known; speed not measured.
