# A throttled store node filled a gateway's queue

**Found by:** an independent model-run test of 2b51db1, in one of three runs.

**Symptom:** One of three store nodes ran for 5 ms of every 50, at 100,000 packets/s through a gateway. Packets waited 4.1 s,
and 35,469 were lost as `queue_full`.

**Cause:** Unknown. It has not been reproduced, so it has no fix and no test.

**Attempts:** None lost a packet.

| Load of 100,000 packets/s | Commit | Faults | Longest delay |
| --- | --- | --- | --- |
| `bench/fault_delays --cases throttle-store-10`, on an idle machine | 2b51db1 | 6 of 4 s | 112 ms |
| The same | fc1c1fc | 18 of 4 s | 112 ms |
| Through a gateway, on six CPUs of a busy machine | Between fc1c1fc and d7d4a06 | 18 of 8 s | 1.3 s for a request, and 2.2 s for a reply |

In the same setting as the second row, but at 400,000 packets/s, 18 faults that throttled an instance to 10% or 50% caused no
shedding either.
