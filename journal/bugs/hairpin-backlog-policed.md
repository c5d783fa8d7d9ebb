# The limiter polices a fault's backlog between two subscribers

**Found by** an independent model-run test of the clients' records under faults.

**Symptom.** A subscriber sent evenly below its rate to a subscriber of another partition. After a cut link or a pause of the
instances, up to 958 packets were dropped as the receiver's `over_subscriber_rate`.

**Cause.** The gateway submitted the second pass as a new record. The receiver's partition saw a burst without a queueing delay.

**Fix.** The second pass keeps the packet's arrival time, also between threads. Only the receiver's stream reports that wait, and
only until the record is stamped.

**Test.** `EdgeHairpinTest.ReportedWaitIncludesTheLongestFirstPass` and `HairpinWaitTest`. Both reproducers pass.

**Cost.** The gateway checks the destination of each outbound packet once more, and keeps 24 bytes for each pending pass of a packet
between subscribers. The receiver's partition treats the wait like any other, so one of `attempt_timeout` counts as a loss there.
