# A retransmitted Stop ends the subscriber's next attachment

**Found by** an independent model-run test of the connectors.

**Symptom.** A Stop with 3GPP-Session-Stop-Indicator arrived after the same IMSI's next Start for that address. It ended the new flows, owner and plan.

**Cause.** The new Start counted as another bearer, and the indicator ended all bearers whatever their times.

**Fix.** It ends only the sessions that started no later than the Stop.

**Test.** `LiveRuleTest.LateStopOfTheLastBearerSparesTheNextAttachment`.

**Cost.** None.
