# One delayed packet lifts an aggregate's limit

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** One packet of another plan waited for 9 s in a gateway. A flood then passed 1,650 kB in a second instead of 120 kB.

**Cause.** An aggregate borrowed for every packet, by the longest recent delay of the partition.

**Fix.** It borrows exactly the tokens of each packet whose own subscriber was delayed. Refilling it only when it is empty would
have let a backlog use up the tokens of the others.

**Second fix.** A subscriber without a bucket, in a full table, still borrowed for the partition's delay. 9b85189 used only its
packet's delay, and an independent model-run test then lost 24 to 29% of the replies to a backlog. Such subscribers now keep their
delays in 262,144 rows, selected by a hash. A collision can only lend tokens.

**Test.** `AggregateBacklogTest` and `UntrackedBacklogTest`.

**Cost.** Each delayed packet under an aggregate writes the row of its debt.
