# A gateway that loses its links to a hundred leaders waits for seconds

**Found by** the simulator, with [gradual cuts](../shard-routes.md#what-remains).

**Cause.** The leaders share a gateway's budget of heartbeats. With 300 of them, each sent one per 600 ms, and its timeout was five of those.

**Fix.** Each notice that the gateway waits starts a *check*: a heartbeat at once, repeated with a backoff, and a verdict after three. The notices have their own budget, so the checks are bounded too, and a paused gateway causes none.
The early verdict is safe because [a follower must prove its link afterwards](slow-gateway-handovers.md). Both need protocol 8. No follower relays frames.

**What failed.** One check per 500 ms added up to that much to a verdict.

**Test.** `ManyLeadersTest.HundredsOfLeadersAvoidAFailedLinkWithinASecond`, with 300 leaders:

| Instances | Longest wait before, in ms | Now |
| --- | --- | --- |
| 60 | 1,770 | 720 |
| 12, as in the test | 1,685 | 775 |
| 6 | Over 1,000 | 1,715 |

**What remains.** With six instances, each has the heartbeats of a hundred leaders, which take 4,200 of its 5,000 packets/s. The followers' verifications then fill those links, and the leaders' probes keep them full.
Spacing the probes by the link's stride gave 1,550 ms, and was not kept. `GatewayCutKnownIssueTest` keeps that set-up. An instance would have to name an interval, as a gateway does.
