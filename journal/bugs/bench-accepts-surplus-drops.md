# `bench` accepts surplus drops of the rate limiter

**Found by** an independent model-run review.

**Symptom.** A limiter that dropped too much would have passed.

**Cause.** The check had only a lower bound.

**Fix.** It has an upper bound too.

**Test.** `BuiltinChainTest`.

**Cost.** None.
