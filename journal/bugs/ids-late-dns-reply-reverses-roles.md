# A late DNS reply made the resolver the client

- **Found:** An independent model-run test of the network functions.
- **Cause:** The first sender of a UDP flow was always its client.
- **Fix:** The sender of a query to port 53 becomes the client. Trusting the response bit of a first datagram
  would have let any sender with the source port 53 pose as a server.
- **Test:** `IdsConnectionStartTest.ALateDnsReplyDoesNotMakeTheResolverTheClient`. Its script passes on real
  processes.
- **Cost:** None.
