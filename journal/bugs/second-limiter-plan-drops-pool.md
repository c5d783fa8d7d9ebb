# With two rate limiters, a subscriber leaves its plan's pool

**Found by** an independent model-run test of the RADIUS listener's fixes. Release 0.2.0 has it too.

**Symptom.** A subscriber keeps the plan `business` in one limiter, but a change of the other limiter's plan moves it out of the pool of `business`.

**Cause.** `PoolSelector` stores one plan per subscriber.

**Fix.** It also stores each limiter's plan, in the durable table `limiter_plans`. The latest assignment still wins if both have a pool.

A second model-run test broke the first version twice. It guessed the limiter of an assignment from before a reload by the plan's name, which two limiters can share. And it used rows that 0.2.0 had not updated during a rollback.
Now one limiter's assignment has its row too, and a row is valid only while `subscriber_plans` has the value that the row names. An assignment without a row gets one at the next change, unless the changing limiter has that name too.

**Test.** `PlanPoolTest.PoolIsThatOfEitherLimitersPlanAfterAnyChanges` and `TwoLimiterPoolTest`.

**Cost.** A durable row per assignment. A change during a rollback leaves only its own plan, as in 0.2.0.

Two cases stayed open at first. An assignment of 0.2.0, or of a chain with one limiter and one pool, had no row, and lost its pool if an added limiter with that plan name assigned a plan.
Now every assignment has its row, and each reload of a chain with one limiter records that limiter as the owner of the plans without a row
(`pool_management_test.test_plan_keeps_its_pool_when_an_added_limiter_with_its_name_assigns_another`). If 0.2.0 ran two limiters with one plan name, it has not stored whose plan the NAT has, and the latest assignment wins as it did then.

A rollback that ended with the same value in `subscriber_plans` kept the rows, even for a new owner. A row now also names its owner, by a hash of the IMSI or else of the session.
It still survives a reconnect of the same IMSI with the same latest plan during a rollback.

A later model-run test found that an assignment also renewed the row of a limiter that a reload had removed, so its pool returned with it. Such rows are now erased (`pool_management_test.test_plan_of_a_removed_limiter_selects_no_pool_once_the_limiter_returns`).
