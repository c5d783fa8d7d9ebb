# A saturated leader keeps its partition, which falls up to 30 s behind

**Found by** a model-run test of [the main job on 500 machines](../largest-cluster.md#through-gateways). **Open.**

**Symptom.** At 6.25 Mpps a few of the 441 one-core hosts had no idle time, while the median was 33% idle. Each step of their batches took 100 to 400 ms. Packets waited up to 30 s in all gateways, and 0.2 to 1% were shed or expired.
A domain's cut, which gives a third of the hosts a second partition, made that worse.

**Cause.** These hosts lost 24 to 33% of their time, which is below the 55% at which a one-core host hands over. They received 2,000 to 5,300 datagrams per second, against the median's 1,700, and yet announced spacings of 14 to 45 ms:
`FrameSpacer` sees only the time of sends, and `BatchPacer` gives it a latency of at most 45 ms. The extra datagrams were not classified.

**Partly repaired.** At 3 Mpps, power losses left a partition 25 s behind in 5be4cb41, and the longest delay was 1.5 s in 3470d45a. Those are single runs, with other victims.
Since 9021f995 the spacing follows the latency of a saturated leader. That has not run on 500 machines.

With [bounded timeouts](../bounded-timeouts.md), a simulated leader with a third of the CPU time that it needs keeps every wait below 1 s (`SaturationTest.LeaderWithAThirdOfTheCpuTimeThatItNeedsBuildsNoBacklog`). That test was not run on the earlier code.

**To reproduce,** run [this command](slow-gateway-backlog.md), and read the trials at 6.25 Mpps.
