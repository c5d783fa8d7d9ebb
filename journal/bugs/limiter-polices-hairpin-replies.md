# The limiter policed a subscriber's replies to another's backlog

- **Found by:** an independent model-run test of the clients.
- **Symptom:** Requests waited for 1 s in the receiving subscriber's partition. Up to 248 of their 322 replies were dropped in the sender's.
- **Cause:** No stamp in the sender's partition carried the wait of the requests' second pass.
- **Fix:** For one second, the gateway adds that wait to the partition's packets to the sender's public address.
- **Test:** `HairpinReplyDelaysTest`.
- **Cost:** In that second the gateway parses each of the partition's outcomes, and other users of that public address can borrow once.
- **Remaining:** Another gateway does not know the wait, so replies that it carries can still be dropped (`HairpinReplyKnownIssueTest`).
