# The limiter polices the replies to a backlog

**Found by** an independent model-run test of the gateway's loss and delay reports.

**Symptom.** A subscriber's requests waited in a fault of 3 s. Up to 735 of their 1,925 replies were dropped.

**Cause.** Since c1911d3 a bucket borrows only for the delays in its subscriber's stamps of the last second. The requests were stamped
at the start of the fault, and the replies after its end.

**Fix.** A delay that rounds up to at least 125 ms is kept until the subscriber's next packet, for up to 60 s. That packet takes over
the partition's recent delay, up to the time since the stall began. At first a packet within 1.25 s took nothing over. An
independent model-run test of the clients found that one quick reply then cost 40 to 50% of the slower ones.

**Test.** `LimiterBacklogTest.RepliesToAStalledRequestCanBorrow` and `EarlyReplyKeepsTheCreditOfLaterReplies`.

**Cost.** After a stall, each packet of the partition needs one more look-up for up to 60 s.
