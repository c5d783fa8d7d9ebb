# A flood was not shed again after shedding had ended during congestion

- **Found by:** the queue model of [shedding](../overload-detection.md), in an attempt at another bug.
- **Symptom:** A flood moved to other subscribers. Shedding ended 1.5 s later, and the bystanders' delay then grew to 673 ms within 1.5 s.
- **Cause:** Shedding ends after a second of low delay, but the episode went on if the delay had just risen. Its estimate of the backlog
  included every shed packet, so no surge could explain that backlog.
- **Fix:** The end of shedding ends the episode, as it already did at a low delay.
- **Test:** `GatewayLoadShedderTest.ShedsAFloodThatMovesToOtherSubscribers`, whose longest delay is now 32 ms. Real processes have not shown the fault.
- **Cost:** None measured.
