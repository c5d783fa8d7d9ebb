# Six tests could pass although the product had failed

**Found by** a model-run review of the tests that skip themselves or were loosened.

| Test | Before | Now |
| --- | --- | --- |
| `MovesToTheConnectionOfALowerPeerAfterASimultaneousOpen` | Skipped if the two opens were 500 ms apart | `SteppingClock` makes them simultaneous |
| `RecordedOrTruncatedGreetingsNeverPauseTheListener` | Skipped after 250 ms, or if a connection was slow | It runs on that clock, and waits for each connection |
| `saturation_test` | Skipped if the cluster did not start within 120 s | A failed start fails it. The start may take 600 s |
| `ScaleRehearsal.none` and `.schedule` | `--allow-loss` | A lost packet fails them |
| `VerifiesReturningSubscribersThroughTheLossOfAHost` | Any drop of the other subscribers passed | They lose nothing, and only `no_mapping` may exceed the intended drops, since their idle flows expire |
| `ExportLoad` | An unanswered request for metrics was a lag of 0 | The request is repeated, and its wait adds to the lag |

Both tests of the transport fail if the line that they cover is removed.

A rehearsal's trial has 8,000 packets, and a generator queues 16,384 for each partition, so only a stall of 10 s sheds one.
With all processes and three busy loops on one CPU, six of six rehearsals lost nothing, and the longest delay was 215 ms.

**Still loose.** `gateway-demo` requires only 20% of a plan's rate from TCP, and 80% from UDP ([why](tests_fail_after_a_stall.md)).
