# Pages never return after the last DNS rule is removed

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** 70 pages and a quota row outlived `subscriber release`.

**Cause.** The stream stored no parser while the DNS parser still had a log.

**Fix.** The DNS parser stops whenever it does not run.

**Test.** `IdsHttpTest.RemovingTheLastDnsRuleLeaksNoPage`.

**Cost.** None.
