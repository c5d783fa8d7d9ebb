# With two rate limiters, a subscriber leaves its plan's pool

**Found by** an independent model-run test of the RADIUS listener's fixes. Release 0.2.0 has it too.

**Symptom.** A subscriber keeps the plan `business` in one limiter, but a change of the other limiter's plan moves it out of the pool of `business`.

**Cause.** `PoolSelector` stores one plan per subscriber.

**Fix.** With several limiters it also stores each one's plan, in the durable table `limiter_plans`. The latest assignment still wins if both have a pool. An older assignment is copied there at the next one.

**Test.** `PlanPoolTest.PoolIsThatOfEitherLimitersPlanAfterAnyChanges`.

**Cost.** With several limiters, a durable row per assignment.
