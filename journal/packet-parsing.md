# ICMP errors, descriptors and what the fuzzers found

## Whose packet is an ICMP error?

Steering must agree with the parsed flow, and an error has two candidates for its local address.

- **Inbound:** the quote is used only if its source is the outer destination, so both agree.
- **Outbound IPv4:** requiring the outer source to be the quoted subscriber is simpler, but drops every
  "fragmentation needed" from a router on the inside, which breaks path MTU discovery. So steering parses
  the quote. The parser has no address plan, and routers often have subscriber addresses. At first a
  subscriber who guessed another's mapping could forge errors that counted against the other's rate
  limit. Charging the sender's ordinary bucket is impossible, since it is in another partition, and a
  full bucket in every partition would multiply its rate. So it gets 1/N of its plan in each of N.
- **Outbound IPv6** needs no translation, so the quote is used only within the sender's own /64.

An error whose quote is not used has no ports, and the NAT drops it.

## Cost

Best of 200 passes over 65,536 small IPv4 packets, in ns per packet, on a shared 32-core VM:

| | TCP, one direction | 25% UDP, random directions |
| --- | --- | --- |
| Parse | 9.4 | 12.1 |
| Parse and encode | 16.4 | 18.9 |
| Decode | 7.6 | 9.5 |
| Rewrite | 7.6 | 10.5 |

Decoding took 9.9 ns until the formatted exception moved out of `ByteReader::read_bytes`, which had
kept that function from being inlined. An IPv4 descriptor has 18 bytes for UDP and 31 for TCP.

## Fuzzing

- The packet fuzzer found that RFC 1624's update is wrong at zero: an echo reply that becomes all zeros
  gets the checksum +0, and only -0 verifies. 400,000 random property cases had missed it.
- Random bytes do not get past a node's first checks, so the wire fuzzer runs a cluster in memory and
  corrupts its real traffic, at 20 to 40 runs a second. It found an unbounded shard count (a 10 GB
  allocation), and two deltas with different row sizes that both passed validation before their table
  existed and then threw on every replica. Both are fixed.
- Two findings remain. A replica stops on a corrupt log entry or snapshot from its Raft leader, which is
  intended. A well-formed delta with a huge slot number makes every replica allocate up to that slot; a
  safe bound would have to account for the batches that are validated but not yet applied.
- One corrupted run made the NAT's expiry follow a reference to a missing row, most likely through altered
  row values. No check can tell those from real ones, so the wire fuzzer now uses a function without invariants between rows.
