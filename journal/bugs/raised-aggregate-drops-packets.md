# Raising an aggregate drops conforming packets

**Found by** an independent model-run test of policing.

**Symptom.** A reload from 100 Mbit/s to 1 Gbit/s dropped 400 to 900 packets of a plan that carried 5 Mbit/s.

**Cause.** The shard kept its old tokens, while reserves and the rationing level at once had the new size.

**Fix.** An aggregate with windows gains the increase of its burst. Partitions reload one by one, so the shard sees the limit alternate. It remembers
for 64 s what a smaller burst has removed, and returns only that.

Requests for single packets until the bucket has filled would cost an operation per packet for ten refill times.

**Test.** `AggregateReloadTest`: no drop for any pair of limits, and the bound of the larger burst while they alternate.

**Cost.** State version 3 of the rate limiter. A saturated aggregate passes the increase once.
