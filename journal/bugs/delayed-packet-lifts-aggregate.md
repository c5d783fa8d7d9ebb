# One delayed packet lifts an aggregate's limit

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** One packet of another plan waited for 9 s in a gateway. A flood then passed 1,650 kB in a second instead of 120 kB.

**Cause.** An aggregate borrowed for every packet, by the longest recent delay of the partition.

**Fix.** It borrows exactly the tokens of each packet whose own subscriber was delayed. Refilling it only when it is empty would
have let a backlog use up the tokens of the others. At first a subscriber without a bucket, in a full table, still borrowed for the
partition's delay. It now borrows for that of its own packet.

**Test.** `AggregateBacklogTest`.

**Cost.** Each delayed packet under an aggregate writes the row of its debt.
