# A resent burst never fits an uplink's short queue

**Found by** a model-run repeat of the flood on a slow uplink, with a link queue of 2 ms.

**Symptom.** With frame spacing, bystanders of one partition waited 0.4 to 7 s instead of 0.1 to 0.2. Neither disabling the spacing nor the gateway's sleep changed that, and the change that exposed it is unknown.

**Cause.** A trace showed one stream with 35 packets in flight and no outcome for 1.7 s. Its lost segments were resent in one system call, which a queue takes or drops as a whole.
The other streams kept that queue filled, because a delay of 3 ms lowers the gain only slightly, and each has a least credit.

**Fix.** A report after every eight resent segments ends the run. For one horizon after an overflow, a delay above the limit also lowers the rate by 30%.

| Longest wait of a bystander | Seconds |
| --- | --- |
| Before | 0.40 to 2.0 in six runs |
| Only the lower rate | 0.12, 1.7 |
| Only runs of eight; of three | 0.39 to 0.65; 0.24 to 0.48 |
| Both, with the lower rate at any delay | 0.10 to 0.14. Not kept: heavy random loss could then throttle a link without a queue |
| Both | 0.18 to 0.52 |

**Test.** `DatagramStreamTest.ResentSegmentsPassAQueueThatDropsLongRuns` and `ShortBufferTest`.

**Cost.** One short datagram per eight resent ones.
