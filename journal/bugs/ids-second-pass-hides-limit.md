# The second pass of a packet between subscribers reports no limit

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies, as a lead.

**Symptom.** The receiver's flow could leave the invariant without an anomaly.

**Cause.** Only the first pass reported anomalies, but each pass has its own row and quotas.

**Fix.** Both passes report `stream.limit`, `fragment.limit` and `stream.midstream`. A contradiction is still reported once.

**Test.** `IdsNormalizerTest.TheSecondPassOfAPacketBetweenSubscribersReportsItsOwnLimit`.

**Cost.** A midstream connection between two subscribers raises an anomaly for each of its rows.
