# Finished traffic must not hold the NAT's quotas

## Problem

Two reported captures lost packets under default settings. Ten sequential connections per second
filled the 2,048 ports after 205 s, because a closed connection stays for 240 s: 1,008 packets were
dropped. A 151 Mbit/s stream of fragmented datagrams lost 1,552 of 3,602 packets, because a complete
datagram held one of 512 rows for 100 ms. Tests of related traffic found the same with resets,
refused and unanswered attempts and DNS lookups. A gigabit tunnel with reordered fragments and 10%
loss had 55,493 of about 58,000 fragments dropped. Since 7de7ed8 none of these loses a packet.

## Flows

Only the chosen option was built.

| Option | Why not |
| --- | --- |
| A short timeout for closed connections | Breaks RFC 5382's 240 s for everyone, and only moves the limit to another rate |
| A replicated list of finished flows per subscriber | Every close and every DNS answer writes further rows, although few subscribers reach a quota |
| **Search the subscriber's flows when a quota refuses** | Chosen. Below the quota, the only cost is a count of a DNS flow's pending queries, in spare bits |

A search ends the oldest eighth, so a new flow pays for eight row reads, and the latest closed
connections keep their ports for retransmitted FINs. A scanner at its quota would cause a search per
packet, so a search that frees less delays the next by 100 µs per flow.

A resolver sends A and AAAA from one socket, so an "answered" bit would end a lookup too early; hence
the count. An inbound RST may be forged, so such a flow goes after all that have certainly ended.

Answered pings were reclaimed at first. The model test failed, and it was right: a ping between two
requests is live (56f390b). UDP flows idle for 120 s, RFC 4787's minimum, and half-closed connections
stay for the same reason. So a subscriber still sustains only 2,048 / 300 s = 6.8 new non-DNS UDP
ports per second.

## Fragments

The first idea was to erase a datagram when it is complete. That passes the report, but a datagram
that lost a fragment never completes: at 10% loss, 2,560 datagrams per second fill the quota.
Evicting the oldest needs no notion of completeness. It is a ring of keys per subscriber and direction,
much as Linux bounds reassembly by distance. It also lets the victim of a fragment flood receive its
own datagrams, which the quota refused.

## The usable share of the pool

24 addresses on 16 partitions refused at 58%. Half of the partitions have one address, which explains
67%; the variance of the hash explains the rest. `check` therefore prints the median of a normal
approximation, 59% for that pool, and the 1st percentile for planning. A test fills three pools 15
times each, and finds the median within 4% of the statement.
