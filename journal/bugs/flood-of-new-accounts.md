# A flood of many accounts stops the earlier subscribers

**Found by** an independent model-run check of the release, with 8,000 new subscribers, and by a model-run test of the limits, with a flood to the pool's unmapped ports.

**Symptom.** On an uplink of 100 Mbit/s, subscribers that used a tenth of it lost about half of their packets and waited 10 s. `status` said `healthy`.

**Cause.** Each new account started ahead of the others, and nothing bounded the sum of those credits. A flood from the Internet had an account for each address or range of ports.

**Fix.** Only an [earlier rate](../overload-credits.md) gives priority. Inbound packets without a known owner share one parent account, and a delegated prefix is one account.
A gateway reports the wait in its queues, and whether it sheds.

**Test.** `BottleneckTest`, `FairQueueTest`, `PacketClassifierTest`, `StatusJsonTest.GatewayWhosePacketsWaitOrAreShedIsAProblem`.

**Cost.** Up to 50,000 samples per second and thread, and about 5 MB per partition for 131,072 earlier rates. In a flood from the Internet, a new inbound flow competes with it for one account's service.
