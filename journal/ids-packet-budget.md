# One budget for each packet of the detector

**Problem.** Three messages occupied an instance for 0.5 to 8 s. Each had a loop without a charge. Even an exact charge let one packet spend a subscriber's burst of 100 ms.
An exhausted budget only raised a counter, any remote host could exhaust a subscriber's, and 100,000 debtors exhausted everyone's.

**Rule.** All searches and parsers of a packet, or of a stream's expiry, count towards two million steps. Half a million more are reserved for the two literal searches of each rule.
The sender pays: a subscriber has one bucket, whatever its prefix, and each remote host one per subscriber, within a shared bucket of four times that size.
The buckets are read once and written once per packet. Skipped work raises `inspection.limit`, or takes `limit_action`.

**Cost**, with the normalizer's fixes, on `mobile` with the public rules and `normalize = true`: 0.8% more instructions in the detector (1.921 and 1.936 billion for 300,000 packets, by callgrind).
Five alternating runs on a loaded machine took 1.88 to 1.97 µs per packet before, and 1.95 to 2.15 after.

**Rejected**, by reasoning alone:

- *Continue a long run of held bytes with the next packet.* The receiver reads them as soon as the gap's segment passes, so that must be dropped until the work is done, at one slice per retransmission timeout.
- *A bucket per remote host alone.* A server with a /48 would have 65,536 for one subscriber.
- *`stream.limit` for skipped steps.* It ends the flow's normalization, which the sender would gain.
- *No steps while the table is full.* That let other senders take a subscriber's budget. Such a packet now has its own limit, and the fair queue gets its cost.

**Still open.** With `limit_action = "forward"`, a sender can have its own bytes skipped, with an anomaly; in a normalized flow [only by the limit of one packet or search](bugs/ids-loss-ends-normalization.md). Four remote hosts can do that to a subscriber's other inbound traffic.
The packets of several senders add up, since no budget depends on a batch. No fuzzer has searched for time per step, and the TLS, SMTP, SMB and NFS parsers were not timed.
