# Shedding never ended after a fault

- **Found:** An independent model-run test of 1c1e9b9. One host's link was limited to 10 Mbit/s for 7 s, and the gateways then
  kept dropping packets as `overload` in a healthy cluster.
- **Cause:** The fault set a low minimum load. Above it, the allowed load is at most 4/3 of the load of the last 30 ms, which light or bursty
  traffic exceeds in every second. Each such step renewed the shedding.
- **Fix:** Shedding is renewed only while the delay is at least half of the target for half of the time.
- **Test:** `OverloadControllerRecoveryTest.SheddingOfBurstyTrafficEndsWhenTheCapacityReturns`. The queue model's Poisson traffic did not show it.
- **Cost:** None measured. Shedding still lasts about 1.5 s beyond the backlog.
