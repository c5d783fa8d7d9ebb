# Packets that wait during a change of their limit are dropped

**Found by** an independent model-run review of the limiter's documented limits.

**Symptom.** While a gateway stalled, a plan changed. The subscriber's waiting packets counted as arriving at the change, so only one burst of them passed.

**Cause.** The positions of `TokenHistory` depend on the rate, so a change of the limit discarded the history.

**Fix.** The previous bucket stays in a row until `complete_until` has passed the change, and polices the packets that arrived before it.
If such a packet lowers the number of tokens that this bucket passed on, it takes the difference from the new bucket at the time of the change. So no token is used twice.

**Test.** `LimiterArrivalTest.PacketsThatWaitDuringAChangeOfPlanLoseNothingAndGainNothing`, against a plain bucket.

**Cost.** A row per changed bucket for about 0.3 s. Only the latest change has one, and a bucket that enters an aggregate still starts a new history.
