# A flood over many partitions earns earlier rates

**Open.** It misses the [promise](../../docs/guarantees.md#overload) of about 10 ms. Release 0.2.0 also has delays of 3 to 9 s here.

**Found by** an independent model-run test of the overload control.

**Symptom.** 500 new subscribers offered 2.4 times the rate of a gateway's uplink of 50 Mbit/s. 50 earlier subscribers waited up to 0.05 s with 1 partition, 3.1 to 4.3 s with 8, and 7.7 s with 32.
After the fixes of [the gradual flood](gradual-flood-raises-delay-limit.md) and of sparse loss, single runs gave 0.3 to 0.4 s with 8 partitions and 0.6 s with 16, but still 7 and 11 s with 32. Why the first two improved was not investigated.

**Supposed cause**, from the code and not instrumented. `OverloadDetector::get_margin` is 1 ms of cost for each partition and thread, so a flood that is spread over more partitions is detected later.
Once that takes longer than `EarlierRates::kSampleDelay`, 300 ms, the flooders' samples count as earlier rates. Their shares then exceed the capacity, the highest shares are lowered first, and the earlier subscribers get a flooder's service.

**Proposed fix.** Apply no sample while the partition has waiting packets, and discard the samples back to the start of the backlog. Also declare an overload by the age of the oldest waiting packet while outcomes arrive, or divide the margin among the thread's partitions.

**Test.** `KnownIssue.flood_earns_earlier_rates`, an expected failure with 32 partitions. With `--control` it has 1 partition, and the delay stays below its limit of 1 s. The model of `BottleneckTest` has one partition, so it cannot show this.
