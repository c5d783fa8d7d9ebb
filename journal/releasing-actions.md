# Releasing actions instead of packets

## Problem

A payload was passed over twelve times: written by the edge; cleared, copied in and copied out for the
ingress datagram; copied into the stamp entry; read by two followers and the IDS; and copied, cleared,
copied in and copied out again for the egress datagram. The last four only return bytes that the edge
already had, since an outcome always goes to the edge that sent the record.

## Options

- **The edge keeps its records, and applies the released actions.** Chosen. No promise changes: the
  packets are still replicated, because the functions need them after an edge dies, and that edge's
  outcomes were lost before too. Replicas now free a payload at its commit.
- **TCP with lent pages between edge and leader.** Not built: the interface asks for UDP.
- **Splicing into the UDP socket**, to save the 29% of the generator that clears and fills pages. Not
  built. From the kernel's source as I know it, it needs corking, a segment size to keep checksum
  offload and at most 17 fragments, and helps only with huge datagrams.

## Gain

16 noisy vCPUs (Zen 5), 1.5 Mpps, two alternating runs: the store nodes' busy time fell from 3,555 and
3,445 to 3,197 and 3,034 ns per packet, and p99 from 468 and 541 to 131 and 56 ms.

## What it cost

The simulator's test that flips a payload byte stopped failing, because the forwarded copy was intact.
I first changed the test to flip an address. A reviewer saw that nothing then checked the bytes that the
IDS gets; the oracle now compares every dispatch, and the original case is back.

Small frames were separate allocations, cold by the time of their outcome. They now share blocks: 1,907
and 1,189 against 1,305 and 1,104 ns per packet in the generator, with 1,472 B frames, two noisy runs.
That change leaked a block whenever a stream went idle: in a template, Clang 16 does not destroy the
argument of `bytes = {}` if the operator takes a value. Five of twelve searches then ended near 1,000
packets/s, and none of six after the fix. I blamed the search and the host, and lost half an hour; the
sanitizers found the leak at once. All five were the first of a pair of runs, so memory that the host
had not yet backed probably played a part too.
