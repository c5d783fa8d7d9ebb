# A controller with a blocked event loop keeps the election

**Found by** an independent model-run review across modules.

**Symptom.** With a full log pipe the elected controller answered nothing and repaired nothing, and the standby
never took over.

**Cause.** The lease was renewed by a thread that did not depend on the event loop.

**Fix.** Logs [no longer block](blocked-log-stops-partitions.md). For any other cause, the thread probes the loop,
and neither renews nor campaigns once a probe has waited for 2 s.

**Test.** `EtcdTest.ContenderWithABlockedEventLoopLosesTheElection`.

**Cost.** A controller whose round takes over about 4 s loses the election, as a paused one does after 2 s.
