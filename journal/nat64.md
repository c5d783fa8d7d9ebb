# NAT64 shares the tables of NAT44

## Problem

Most mobile networks give handsets only IPv6, and reach IPv4 hosts through NAT64. A separate translator would need its own
pool, quotas, lease records and failover, and the later functions would see other addresses than the operator's rules name.
NAT44 must not pay for it in time or in bytes per flow.

## The inside address in the NAT's rows

Only the chosen option was built.

| Option | Why not |
| --- | --- |
| Widen every inside address to 128 bits | 12 more bytes in each flow, mapping, block and subscriber row of NAT44, and each is replicated |
| A second instance of each table, by template | Blocks, the pool and the quotas would have two kinds of owner, so every search and release would exist twice |
| **A 32-bit alias for each IPv6 source** | Chosen. One more look-up per NAT64 packet, and four rows per subscriber with one address |

Aliases come from 224.0.0.0/4, which no subscriber can have. The upper bits name the subscriber and the low 8 bits its address. So
mappings are per address, as RFC 6146 requires, and a mask gives the key of blocks and quotas. That costs two limits: 255
addresses per subscriber, and 943,713 subscribers per partition. The NAT64 prefix is part of the alias's key, so a reply knows its source
address without a field in the flow. One socket therefore cannot reach one server through two prefixes.

## What later functions see

| Option | Why not |
| --- | --- |
| The IPv6 packet | Rules and blocks for IPv4 hosts miss. All of IPv4 is one /64, so one blocked host would block them all |
| The IPv4 packet | A subscriber would have its public address, which others share |
| **The subscriber's IPv6 address and the remote IPv4 address** | Chosen. Each function must declare that it handles this, or the chain is refused |

## The edge translates

The chain has no payload, so it returns addresses and ports in actions of the existing size, and the edge rewrites the packet. The
edge also decides before the chain whether a packet can be translated, so that no function counts one that cannot leave. An
`inside_mtu` key in the NAT was rejected: only a gateway knows its devices. It answers for a packet that is too large after translation, as the next router
would.

Fragments are translated one by one, since reassembly would need payload in the chain. The checksum of ICMPv6 covers the
datagram's length, which no single fragment has, so fragmented ICMP is dropped.

## Cost

These figures are from a busy machine, and compare builds that differ only in NAT64 and [pool management](pool-management.md).

| Measure | Before | After |
| --- | --- | --- |
| Instructions per packet of `operator` in one process, without NAT64 (callgrind, 20,000 flows) | 6,712 | 6,827 |
| Of those, in the NAT's `process_packet` | 762 | 784 |
| Store bytes per flow of `mobile`, without NAT64 | 492 | 492 |

The rest is spread over the generator, the rate limiter's subscriber key and the actions. The difference in time was below the noise.

With `--nat64-percent 50`, `mobile` took 7% more CPU time in one process, relative to the IDS's unchanged work: about 75 ns more per packet in the NAT, and 80 ns in parsing
and rewriting. With 200,000 flows, the stores held 446 instead of 421 bytes per flow.

In a cluster the gap is small. On 32 Zen 3 vCPUs at 3.2 Mpps, instances, store nodes and the generator were busy for 3,067, 2,365 and 1,353 ns per packet without NAT64, and
3,070, 2,387 and 1,238 with it (one verified trial each, without PGO; the host withheld 1.4 to 1.8% of the time). On the busy machine, two small clusters
at once differed by 2 to 5% in their instances. No search for the highest rate was run.

## Checks

Of 140,000 seeded packets, 98,157 equal TAYGA's output, 32,012 are dropped by both, and 9,831 fall into nine deliberate
differences, each with its RFC section in `tests/unit/packet/tayga_test.cc`. The comparison also ignores the TTL, and DF and the
identification, for which TAYGA follows RFC 6145.

A property test found that an ICMP error was mistranslated if its quote stated a length below that of its own headers. The generator's
buffers were 20 bytes too small for a full NAT64 packet, which only a crash of `generate` showed: a verified `bench` had passed.
