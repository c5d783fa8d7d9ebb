# A look-up named the next holder for a delayed packet between two subscribers

- **Found by:** independent model-run tests of the clients and of their records, at 122c68b.
- **Symptom:** A packet waited in a gateway while its address changed hands, and then in the receiver's partition. The look-up for its
  arrival named the next holder with status 0.
- **Cause:** A delay of another partition extended only known leases, and not a time of doubt, such as a handover during a wait or a late Stop.
- **Fix:** A delay with a second pass extends those too.
- **What failed:** That alone left up to 15 of 16 look-ups wrong on a loaded host. A delay's last packets leave at its very end, and the receiver saw them
  1 to 9 ms later. Every delay after a stamp now counts for 50 ms longer, like the end of a lease.
- **Test:** `PortLookupTest.PacketThatWaitedInTheReceiversPartitionKeepsTheDoubt*` and `.PacketsOfADelayLeaveUpTo50Milliseconds*`.
  `HandoverTest` and `port_record.py` derive their expected statuses with that margin.
- **Cost:** Those look-ups exit with 3.
