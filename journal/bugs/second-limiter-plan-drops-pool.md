# With two rate limiters, a subscriber leaves its plan's pool

**Found by** an independent model-run test of the RADIUS listener's fixes. Release 0.2.0 has it too.

**Symptom.** A subscriber keeps the plan `business` in one limiter, but a change of the other limiter's plan moves it out of the pool of `business`.

**Cause.** `PoolSelector` stores one plan per subscriber.

**Fix.** None yet.

**Test.** `tests/known_issues/connectors/second_limiter_plan_drops_pool.py`.
