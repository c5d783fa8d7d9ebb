# Review of the shortened manual and of the last changes

An independent, model-run review by a reviewer who wrote none of these changes. It follows [the review of the features](review-of-the-features.md).
It ran only what it names as run, on a busy machine.

## The manual

The pages were compared with those of d4e28408. P1 to P5, R1 to R3, the limiter's promises and the normalizer's promise are unchanged word for word, and every flag and key
that the pages name exists in the code. The byte layouts are now in headers. These statements had been lost or had become vague, and are restored:

| Page | Statement |
| --- | --- |
| Scan detector | What a *service* and an outage are; the limit of 16,384 servers for late replies; counts restart at a change of `subscriber_prefixes` |
| IDS | Which rules wait for a gap; late bytes of a gap; overlapping IPv6 fragments; which bad checksums join a stream |
| Gateway | The threads; a stalled thread delays the others; the NAT waits for no router; the limits of TUN queues and of early fragments |
| Events | One copy while a collector catches up; how to fetch a damaged file again; nothing is removed without `--retention`; a reason for status 3 in old archives |
| Upgrades, durability, operations | The loss of a build's last host is a failover; a missing gateway counts as a loss; every node needs an added function's type |

The changelog said that no fault costs a conforming subscriber a packet, which the next section contradicts.

## The tokens that a new leader costs

[The proof](stamp-time.md#the-tokens-that-a-new-leader-costs) holds for a subscriber whose packets change their gateway across the failover: the input is equal, and the limiter queues nothing.

It does not cover a subscriber that stays at one surviving gateway, which is the usual case and the one that `LimiterFailoverTest` runs. That gateway's clock has the exact
interval, so there are no two histories. That no row records its gateway is a matter of design. **This case is an open bug, and no inherent limit.** It is on the safe side, and needs an empty bucket. It was [fixed later](stamp-time.md#a-lead-and-a-delay-of-the-commit).

## A new connection on a drained address

`gateway-demo` failed once because a connection used the drained prefix, and d4e28408 fixed its port on a guess. The server's log confirms the drained address. The code has two ways to it:

- **The old configuration.** This is excluded: `reload` returns only when every partition has committed the new version.
- **A port that still has a mapping.** RFC 5382 REQ-1 requires that it keeps it. The demo had closed 32 IPv4 connections of that subscriber in the seconds before, and Linux
  chooses among about 14,000 ports, so about one run in 400 meets one.

So the product was right. `NewConnectionUsesADrainedAddressOnlyWhileItsPortHasAMappingThere` asserts it, and the NAT's page now says so. The failed run's port was not recorded.

## Leftovers and duplicates

Searches for the names of the replaced rules, and for identifiers that are declared or written but never read, found no code of RADIUS ordering, stamp delays, credits, hypotheses,
the shedder, the comparison of builds, or the former ciphers. What remains of them reads old state or archives.

Deleted were an unused test header, an unused test function, and a product function that only tests called. The parser of `set_plan`, the handling of a signal in `save` and `backup`,
and three test helpers now exist once. Of the 85 pairs that `duplicates` listed, most are lists of constants or options. `EdgeCounters::repeated_outcome_count` is never read, and stays for now.

One unread field was a fault. A rule with `=>` was read as `->`, so one with `tls.sni` and `tls.cert_subject` loaded without a warning, and was tested only against the client's messages.
Such a rule is now skipped with a warning, as the manual says of rules on both a request and its response.

## Fault tests

| Test | Change | Verdict |
| --- | --- | --- |
| `power_cut_test.py` (e1edd675) | Waits on a pidfd instead of the zombie state | As strict: the kill is the same, and only the restart waits for the ports |
| The fixture's UDP addresses (502b647e) | Ports below the ephemeral range | As strict. The address stays unique |
| `gateway-demo` (d4e28408) | A fixed source port | As strict; the former check was wrong, as shown above |
| `gateway_test.py` (6317fde6) | The former timing is a case again, which also allows `overload` | Restores what d8cdb929 had weakened |
| `api_test.py` (6317fde6) | The loop has a timeout, and pauses between its requests | As strict in what it asserts; it samples the recovery less often |
| `KeyRingTest` (d2b9e357) | New | Sound. It covers all 100 pairs of steps. The fingerprints only choose an error message and keep an outdated controller from an election; links still prove the key |
| The simulator (d33d1996) | Seeds from 450,000,000 limit links | Stricter. Lower seeds draw the same faults as before. The end of one limit lifts an overlapping one on that process |
| `ScanHairpinLossTest` (31b09dcd) | New | Restores the ratio's exact boundary, whose test the last review had found missing |
| `wait_for_status` (e6eae33e) | A `KeyError` means "not yet" | As strict: the condition must still hold before the timeout |
| `port_record.py` (1bc30bf8) | A delay lasts at a save for 250 ms after its `until`, instead of 200 | Replaces a wrong rule: the look-up has always added the departure lag. **It allows 50 ms more** of undetermined answers, and no wrong one |
| The DEFLATE decoder's tests and fuzzer (23188941) | Deleted with the decoder | zlib replaces it. The case of a raw body that begins like a zlib stream remains |
| `BlockPollingTest`, `ManyClientsTest` | New | They replace no test. The latter holds the promised 1 s, with an expected failure for gateways |
| `ConformingSenderAtOneEdgeLosesNothing` (aaf08806) | An expected failure became an assertion, and keeps 3 tokens instead of 1 | Replaces a wrong test, which by its author's runs dropped packets without any failure. It still fails without the fix |
| `SteadyArrivalTimesNeverAdvanceFasterThanRealTime` | Its check is a shared function | As strict: the same 1 ms and 10 ms |
| `SaturationTest` (d538e5e9) | The case with a third of the CPU time requires waits below 1 s, where it had required one above | Stricter. It now proves the overload by the halved rate. The shard's omitted throughput is an expected failure |
| `PacketSchedulerTest`, `FluidServiceTest` (2a0f8e20, ab0c461e) | New cases, and an expected failure | No earlier case changed. The new ones allow 50 and 100 ms, where the guarantees say about 10 |
| `gateway-load` (c6be3be6, bfc1301a) | Checks packets that a fair queue has held; `tcp_transitory_timeout` is 240 s instead of 5 | Stricter. The timeout is **a change of workload after a failure**, but the test was wrong: it counted a new port after an expiry as a wrong translation. Its NAT now holds more flows than in the published runs |
| `linux_stream_test.cc` (8b388b40) | Adds a comparison of stalls | No assertion was removed |

## Product changes

These were only read.

| Change | Finding |
| --- | --- |
| A follower relays shard requests (1b31b94c) | No fault. A shard orders and deduplicates by the request's partition and index, so a second route adds only repeats. A request is forwarded at most once |
| Convergence over time (21f39b3b) | No fault. A restart still needs a healthy cluster at the moment of each step |
| Parallel look-ups (1352a86b) | No fault. The threads share only constant data, and the results keep their order |
| `drain_timeout` for pools (b4a5579b) | No fault. A block's drain ends with its lease, so it cannot reach the next holder |
| The lead of the steady clock (aaf08806) | The bound holds: each date stays between one clock's times at the arrival and at the departure. It delays every packet of the partition, also without a limiter, and 50 ms take 100 s to decay. The guarantees now say so. The loss beyond 50 ms is a trade-off, and no inherent limit |
| Dilated time on a starved node (d538e5e9) | No wrong result: stamps, arrivals, progress, edge leases and delay reports use the host's time, and no read relies on a leader's lease. Two relayed instances could suppress each other's probes, which was fixed before it landed. [Its runs on a busy machine](starved-nodes.md#runs-on-a-busy-machine) had longer delays in three cases and a failed soak, so **a regression of delays is not excluded** |
| A bound on unprocessed records (9d803e90) | No fault. It only postpones a dispatch, and a resend is exempt |
| Reserved shares and credit (2a0f8e20, ab0c461e) | No fault by reading: a flow keeps its order, and each drop is still reported. But [the backup's run with them](backup.md#a-later-run-that-missed) shed packets. The cause was later found in the benchmark's window |

## Promises

| Promise | Change | Ground |
| --- | --- | --- |
| Time limits of failovers | Up to 16 times longer on a node that keeps waiting for a CPU | It replaces the limit for more busy nodes than CPUs, under which traffic nearly stopped. It also applies to a single starved node, so it is **wider** than that |
| A failed link is avoided in 1 s | "Successive failures add up"; instances no longer take longer in a large cluster | Stronger for instances. For gateways it is an open bug |
| A failover costs no token at one gateway | Stronger, but it can delay the partition by 50 ms | A new limit of recovery time |
| The README's faults that were seen once | Moved to [the journal](seen-once.md) | None has a proven fix, and two were not tried again, because their code is deleted |
| A subscriber within its share loses nothing in a flood | Restored for any number of subscribers | It is not yet true: [the model](reattach.md#the-reserved-share) loses packets at high rates of newcomers, and real runs wait for seconds. The README lists it as a bug |
| A backup loses no packet | The page reports a run that shed 0.4% | None. It is an open bug without a test |
