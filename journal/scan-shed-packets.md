# Naming the shed packets

## Problem

A loss was only a time, so one shed packet excused every source for a window. A gateway has read what it sheds, and can say more.

## Which packets matter

A source's own shed packet counts as never sent. A shed packet therefore matters only to its receiver, and only if it can be a reply: a SYN-ACK, a RST,
a UDP datagram, an echo reply or an ICMP error. A lost answer is an answer. A lost rejection turns into a timeout 3 s later, which could move a
failure into another window, so its target proves nothing, but it counts as no answer and ends no block.

## Options

All but the last were rejected on paper.

| Option | Verdict |
| --- | --- |
| A count-min sketch by receiver | One flow of a UDP flood towards a scanner counts as thousands of answers, and a flood to the whole pool excuses every subscriber |
| A Bloom filter of flows, read at each timeout | An attempt that has already failed has no timer, so a lost late answer would end no block |
| The headers as packets through the chain | The NAT would translate them, but every function would need to know them, and their number has no bound |
| **A list of flows, which widens at its bounds** | Chosen. It is exact for a flood of few flows, and a flood of many widens only its own receiver, or its own protocol and direction |

`LossLedger` builds the list, and the gateway sends it as a record with the arrival time of its first packet. So the record holds `complete_until` back like a
packet, and its own loss or a delay beyond the edge timeout is an ordinary loss. No new ordering rule was needed. A function that does not read these records sees
each as a progress record with a loss, as before.

An inbound packet names a public port. A row per attempt would map that exactly, at the price of an insertion and an expiry per connection. `PortOwners` instead
has two subscribers per 64 ports, and is rarely written. With port blocks below 32, a range has more, and its losses concern all subscribers of the partition.

## What remains

- Drops in the kernel, failed sends, crashes and stops name no packet. A flood that outruns the gateway's reads still has the old effect.
- Above about 4,000 lost flows of one protocol and direction in a second, from over 16 sockets ([at first 500](bugs/scan-flood-of-many-flows.md)), every source with a failure of that kind gets only an alert, and its recent block ends.
  A subscriber's UDP flood to many hosts so frees remote UDP scanners of open ports, and a forged UDP flood to the pool frees subscribers with a failed UDP attempt.
- An accomplice that has over 32 flows to a scanner shed has the same effect on that scanner. It could as well answer the scanner's attempts.
