# A sweep of unmapped ports cost all subscribers of the partition packets

**Found by:** the queue model of [shedding](../overload-detection.md).

**Symptom:** A sweep of one address at 1.3 times the capacity cost the bystanders 3,368 packets in its first 0.3 s. A trace showed that
99% of them were on other addresses. A sweep of many addresses takes long to return to a port, and was hardly shed at all.

**Cause:** The first drop at a port was charged to the address's unmapped ports, but the packet had been admitted as one to an unknown port.
That account never got a load, so the sweep had the lowest rank and displaced everybody else. Ports with an expired mapping were charged
to their former subscriber.

**Fix:** First drops are charged to the address's unknown ports. To keep that address's own flows out of this account, a Bloom filter has
the flows that were forwarded in the last 10 to 20 s. It is filled from all outcomes, because a sample of one in 64 misses light flows.

**On the way:** With one account per packet, the sweep lost its rank when it returned to its first ports, and bystanders still lost 68
packets. A packet now ranks with the heaviest account that its outcome can be charged to.

The first version also gave each forwarded flow of an unknown subscriber the account of its port. An independent model-run test of the fix
showed that a policed flood of 2,000 ports then ranked below two streams of 10 Mbit/s, which lost 93%. Such drops now have one account per address, and
the streams lose 1.5% (`GatewayLoadShedderTest.PolicedFloodOfManyPortsRanksAboveALighterStream`).

**Test:** `LoadShedderTest.SweepOfUnmappedPortsShedsNoPacketsOfMappedPorts` and
`GatewayLoadShedderTest.SweepOfExpiredMappingsShedsNoPacketsOfTheirFormerSubscriber`.

**Rerun:** A sweep of 32 addresses ran for 5 s through a real gateway, beside 320,000 round trips of 1,000 subscribers. The cluster had
one CPU of a busy machine. In some further runs it returned no outcome for seconds, which is a fault and starts no shedding.

| Sweep | Round trips lost at 122c68b | With this fix |
| --- | --- | --- |
| 0.5 Mpps | 10.7% | 1.0% |
| 1 Mpps | 22.8% | 0.7% |

**Cost:** 4 MiB per gateway thread, and one more parse and hash of each outcome: 0.2 µs in a microbenchmark on a busy machine. While an
address is swept, inbound packets of its flows that this gateway has not forwarded for 10 s rank with the sweep. Nothing tells them apart.

**Open:** In the queue model, 20 such flows get about 150 packets during a sweep. New flows lose 115 of them, flows that were idle for 20 s
lose 75, and recent flows lose none. `LoadShedderKnownIssueTest` has the first two cases. A flow is safe once one of its packets has been
forwarded, so the loss is zero if the first packets get the reserve for new flows before the sweep does.
