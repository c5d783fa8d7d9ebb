# A sudden flood of costly packets delayed bystanders for its whole duration

**Found by:** independent model-run checks of shedding, with `pcre` rules and with zero-filled downloads on two CPUs.

**Symptom:** Bystanders waited up to 9.8 s and lost up to 9%.

**Cause:** A batch of such packets takes a second, and its outcomes arrive at once. A trace of the controller showed three faults.

- Shedding waited for three outcomes with growing delays.
- It took the peak of one batch's outcomes for the capacity, and so set a minimum load of 3 to 5 CPUs and a baseline
  above the flood.
- The delay of the packets that were queued earlier kept growing, which it took for a loss of capacity. That allowed it to
  shed bystanders, and drained the backlog with only 15% of the capacity.

**Fix:** An offered load above four CPUs, with 250 ms of it queued, is a surge without further outcomes. The minimum and
the baseline come from the episode's mean. Only packets that were admitted after shedding began can show a loss of capacity.

**Test:** `LoadShedderTest.ShedsASuddenFloodOfVeryCostlyPacketsAfterItsFirstBatch` has a delay of 2.7 s without the fix.
`OverloadControllerTest` has the baseline and the loss of capacity.

**Rerun:** Four subscribers sent 20,000 packets/s for 8 s through a real gateway, beside 1,000 packets/s of 56 bystanders, on three
CPUs of a busy machine. No run lost a bystander's packet. `bench --overload zeros` on two CPUs did not show the fault at either
commit: the longest delays were 62 ms at 2b51db1 and 40 ms at 07158e2.

| Commit | Longest delay with 40 rules | With 200 rules | Seconds with a delay above 0.6 s |
| --- | --- | --- | --- |
| 2b51db1 | 1.6 s | 7.4 s | 5 and 11 |
| 07158e2, before this fix | 1.4, 4.1 s | 4.9, 3.6 s | 5 to 11 |
| fc1c1fc | 1.5, 0.8 s | 0.7 s | 1 to 3 |

**On the way:** With the earlier shedding, `test_default_shedding_spares_bystanders_and_replies` lost four replies in one run. A reply
was estimated at the cost of its subscriber's flood, 6 ms. Sparse flows now have their own estimate, and that test passed 20 of 20 runs on
shared CPUs. `LoadShedderTest.AdmitsRepliesBesideAFloodOfFewCostlyPackets` loses 31 replies without it.

A flood of many subscribers needed [a further fix](shared-flood-delays-bystanders.md).

**Cost:** A loss of capacity during a surge is noticed one backlog later. The second estimate adds 4 MiB per gateway
thread, and learns the cost of a flood of new flows only from packets that arrive during congestion.
