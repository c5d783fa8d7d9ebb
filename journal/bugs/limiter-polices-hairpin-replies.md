# The limiter policed a subscriber's replies to another's backlog

- **Found by:** an independent model-run test of the clients.
- **Symptom:** Requests waited for 1 s in the receiving subscriber's partition. Up to 248 of their 322 replies were dropped in the sender's.
- **Cause:** No stamp in the sender's partition carried the wait of the requests' second pass.
- **Fix:** For one second, the gateway adds that wait to the partition's packets to the sender's public address.
- **Second fix:** Another gateway or thread did not know the wait, and its replies were still dropped. The gateway of the requests now reports
  the wait and a 64-bit summary of their senders with its acknowledgement (`HairpinWait`). The leader repeats both in its datagrams to all edges for a second.
- **Rejected:** The leader's own delay needs no report, but names no sender, and would lend tokens to every flood between subscribers.
- **Test:** `HairpinReplyDelaysTest`, `HairpinReplyTest`, and `HairpinWaitTest.LeaderRelaysTheWaitOfASecondPassToAnotherEdgeForASecond`.
  The expected-failure test had two unconnected gateways. Its fixture now passes the report from one to the other.
- **Cost:** Protocol 6, with 12 B more in the ingress and egress headers. In that second each gateway parses the partition's outcomes. Other users of that
  public address can borrow once, and so can one in 64 other receivers of the partition's packets per delayed sender.
