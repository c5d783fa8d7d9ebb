# An exhausted named pool raised no alert

**Found by** an independent model-run test of plain use.

**Symptom.** 140 of 200 subscribers had no block, and the highest usage was 0.19%.

**Cause.** `port_blocks` sums all pools, although a full pool borrows from no other.

**Fix.** With several pools, each is also a resource `port_blocks:POOL`. Drops as `pool_exhausted` have their own alert.

**Test.** `metrics_test`, and `alert_cases.yml`.

**Cost.** None.
