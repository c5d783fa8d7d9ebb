# `--announce` lost traffic while the whole cluster stalled

**Found by:** an independent model-run test of the clients and connectors.

**Symptom:** A stall of over 1 s lost packets that a gateway without `--announce` only delayed.

**Cause:** Every gateway withdrew its routes when no partition had answered for 1 s, so the routers had none.

**Fix:** A gateway keeps its less preferred route for 30 s after the last answer. A gateway with answers from all
partitions still wins after 1 s.

**Test:** `ReadinessJudgeTest.KeepsALessPreferredRouteWhileTheWholeClusterStalls`.

**Cost:** For those 30 s, a gateway that reaches no partition ranks equal to one that reaches only some.
