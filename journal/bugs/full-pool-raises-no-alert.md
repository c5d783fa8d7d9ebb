# An exhausted named pool raised no alert

**Found by** an independent model-run test of plain use.

**Symptom.** 140 of 200 subscribers had no block, and the highest usage was 0.19%.

**Cause.** `port_blocks` sums all pools, although a full pool borrows from no other.

**Fix.** Drops as `pool_exhausted` have their own alert. The warning at 80% still sums the pools; until `Translator::get_usage` reports each, only the `nat_pool` events give that warning.

**Test.** `tests/monitoring/alert_cases.yml`.

**Cost.** None.
