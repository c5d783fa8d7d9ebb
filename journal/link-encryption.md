# Encrypting the links

## Problem

Between hosts, every datagram had a BLAKE2b tag (2,849 ns for 1,472 B on Zen 5), and every message went through
OpenSSL's TLS records, with three copies. That was a third of all CPU time for `mobile`, most of it on the leader.
Packets in datagrams were still readable. All figures below are from a busy shared Xeon with VAES.

## The primitive

OpenSSL 3.0 has no VAES code (739 ns per datagram on Zen 5); libipsec-mb 1.3 takes 131. The product is x86-64 only,
so there is no second implementation. Debian's build has no emulation of AES-NI, which x86-64-v2 does not promise, so
AES-NI is now a stated requirement. `net_test` compares the output with OpenSSL's. Its cipher and session tests also passed under
`qemu-x86_64 -cpu Westmere` (SSE) and `-cpu Haswell` (AVX2).

| A header of 24 B and a body of 1,408 B, best of 20 | ns |
| --- | --- |
| Copy only | 67 |
| **Copy both, then encrypt in place in one call** | **213** |
| Encrypt each part from its source (init, two updates, finalize) | 235 |
| Encrypt 64 kB in one call, per 1,432 B | 138 |

I expected gathering to win. For a datagram, the calls and the partial blocks cost more than the copy. Messages are
larger, and are encrypted from their parts.

Encryption costs little more than the SipHash of the headers and the copy did, so every datagram is encrypted, also within a host.
That removed the two kinds of tag, the flag that chose between them, and a gateway's dependence on the variable.

## Sessions

| Option | Result |
| --- | --- |
| A key from the sender's random ID alone | Nonces are unique, and there is no handshake. But a restarted receiver, or one that has dropped a window, accepts a recording |
| The same with a timestamp | It needs synchronized clocks, which nothing else in the transport does |
| Keys from the TCP handshake | Gateways and heartbeats would need a connection per peer, and UDP would depend on TCP's backoff |
| A handshake with state, as in WireGuard | Three messages, and half-open sessions that a recording can create. It would give forward secrecy |
| **The sender's ID and a challenge of the receiver, which keeps no state until a datagram is authentic** | Chosen. One message, and one round trip before the first datagram |

The trap is a recorded challenge: if a sender returned to an earlier pair of ID and challenge, its counters would start again.
So an ID takes one challenge only. Control and bulk datagrams wait in different receive queues, so one window for both would discard a
backlog. A hung process notifies voters to which it otherwise sends nothing, so those sessions are kept open by probes.

The trailer grew from 18 to 40 B, which is 1.5% of a full datagram.

## Gain

Busy ns per packet in three alternating, verified runs of `mobile` at 200,000 packets/s, with two partitions and every link protected.
The second build also has other changes to the tables, which affect mostly the instances.

| | Store nodes | Edge | Instances |
| --- | --- | --- | --- |
| BLAKE2b and TLS records | 4,805, 4,707, 4,704 | 2,302, 2,410, 2,269 | 6,055, 6,032, 5,958 |
| AES-GCM | 2,371, 2,303, 3,299 | 1,577, 1,426, 1,719 | 5,405, 4,809, 5,855 |

## What is left

`perf record -g`, `mobile` with two partitions and batches of about 300 packets, in ns per packet over all processes. The other user code took 6,300 in the same runs.

| Cause | ns | Limit |
| --- | --- | --- |
| AES-GCM | 640 to 780 | Six passes over the payload. Only fewer bytes help |
| TCP send; receive | 600 to 650; 380 to 420 | About 240 of the send is small messages |
| UDP send; receive | 300; 90 | Already one call per 64 kB |
| `memmove`, of which the transport has a small part | 370 to 440 | |
| The transport's own code | 200 to 250 | |

So the transport's remaining cost was not halved. It follows the number of messages per batch and the payload's three hops.

| Attempt | Gain by itself |
| --- | --- |
| Lending the pages of ciphertext, as plaintext connections do | None. Sends fell from 615 to 250, but `splice` took 260 and receives 80 more. It would also need authenticated receipts |
| One size for the buffers that join a frame, to keep them cached | 40 ns less in one function, and nothing in the sum; one run. Not kept |
| One connection instead of two after a simultaneous open | See below |

`ss` showed that store nodes, which connect to each other at the same moment, kept one connection for each direction. A reply then cannot
carry the acknowledgement, and there were 0.5 to 0.85 pure ACKs per message, against 0.1 on the links to instances.
Sending ACKs took 3% of all CPU time at 50,000 packets/s. The node with the higher ID now moves to its peer's connection. Between two leaders that left 0.2 pure ACKs per
message. The gain in CPU time is below this machine's noise.

## From GCM to OCB

The figures above are from CPUs with AVX-512. On Zen 3, which has VAES for 256 bits only, libipsec-mb 1.3 uses its 128-bit code, and the cipher was the
largest item of `mobile`: 830 of 5,900 ns per packet. GHASH is two thirds of that. OCB needs no multiplication, and libgcrypt 1.10 has it with 256-bit VAES.
The keys, nonces, tags and limits are unchanged; `net_test` compares every size with OpenSSL's OCB.

| Cached buffers, best of 40, ns | Zen 3: GCM | OCB | Busy Xeon with AVX-512: GCM | OCB |
| --- | --- | --- | --- | --- |
| A datagram of 1,431 B, with its type as associated data | 369 | 231 | 156 | 349 |
| A message of 8 kB | 1,904 | 569 | 783 | 945 |
| A message of 100 kB | 23,554 | 6,779 | 7,310 | 10,258 |

So this is a trade. By those rates a packet of `mobile` saves about 500 ns on Zen 3, and loses about 130 on the Xeon. I chose the better worst case, and one
implementation: to negotiate the cipher per link would need two libraries, and the two ends may prefer different ones.
In the cluster on Zen 3, encrypted `operator` at 3 Mpps went from 2,741 to 2,093 ns per packet in the store nodes, and from 1,112 to 936 in the generator. Its p99 fell from 5.5 to 3.4 ms (one run each).

| Not built | Why |
| --- | --- |
| AEGIS | Debian 12's libsodium lacks it |
| Encrypting a batch once for its follower and its instance | It saves one of six passes, about 25 ns with OCB, and needs a second kind of key |
