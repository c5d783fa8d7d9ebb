# A flood that rises gradually queues in the cluster, where nothing is fair

**Found by** `gateway_loss_test.test_default_shedding_spares_bystanders_and_replies`, which failed once on a loaded machine.

**Symptom.** The gateway had 66,000 packets in flight, 11 s of work, before the first waited in its own queue. Bystanders waited behind them, and 93 of 1,090 timed out.

**Cause.** The limit on the cluster's delay is twice the usual delay, a mean over 0.5 s while no packet waits. A queue that grew slowly enough raised that mean, and so its own limit.

**Fix.** The usual delay stays within 40 ms of the lowest one. A longer delay is accepted only if it outlasts half the rate.

**Test.** `PacketSchedulerTest.FloodThatRisesGraduallyWaitsAtTheEdge`.

**Cost.** A cluster whose delay rises by more than about 80 ms for another reason is tested at half the rate, repeatedly.

**Open.** Such a flood still raises the limit to about 90 ms, and earns shares. In the model, light subscribers wait up to 0.3 s, and earlier downloads, whose shares are higher than the flooders', up to 4 s (`GradualFloodKnownIssueTest`).
The downloads' wait may be inherent. Let subscribers raise their traffic slowly until the capacity is full, once as a flood and once as honest users. The gateway sees the same packets, the shares no longer fit,
and the first history needs the newer shares lowered while the second needs the highest. A longer memory of the rates only needs a slower flood. Nobody else has checked this argument.
