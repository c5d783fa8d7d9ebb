# A packet that waited in one partition lifts limits and delays scan events in another

**Found by** an independent model-run test of the gateway's loss and delay reports.

**Symptom.** Packets between two subscribers waited for 17 s in the sender's partition. In the receiver's, another subscriber's flood
passed 165 kB in a second instead of 25 kB, and a later scan was reported after 66 s instead of 4 s.

**Cause.** Since 77f15a6 the wait of a first pass was part of the whole stream's wait, and so of other packets' stamps. The scan
detector also took it for the round trip of its own partition.

**Fix.** Second passes whose first took at least 250 ms get their own frames, which carry that wait, and their own runs in a batch.
If such a delay counts as a loss, the scan detector extends no timeout for it.

**Test.** `HairpinWaitTest`.

**Cost.** 4 B per ingress frame, and smaller frames during such a backlog. A first pass below 250 ms still counts for the whole
stream, so a bystander can borrow once for that time.
