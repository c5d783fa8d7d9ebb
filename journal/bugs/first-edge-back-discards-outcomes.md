# The first edge that returns from a cut costs the others their outcomes

**Found by** the simulator, with seed 92000591 at f1d1579 and a partial fault in every run.

**Symptom.** No store node could send to any of three edges for 5 s, and the windows filled. At the heal, two edges lost
their outcomes in each of three partitions.

**Cause.** The first edge that acknowledged again was a working edge whose packets were refused. The others had then
stalled for over 2 s, so the leader discarded their outcomes, milliseconds before they would have taken them.

**Fix.** A refused edge causes a discard only after it has worked for 500 ms.

**Test.** `EdgeSessionTest.FirstEdgeBackFromACutCostsTheOthersNoOutcomes`.

**Cost.** An edge that starts or returns while dead edges fill the window waits 500 ms longer.
