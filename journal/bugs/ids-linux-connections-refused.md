# Linux connections through the chain were refused (no bug)

- **Found:** Model-run tests with real Linux TCP, loss, reordering, Fast Open and port reuse: 6 of 4,000 harmless requests were refused.
- **Cause:** The load's client aborts a Fast Open connection, and reuses its port at once. The second SYN lies a few thousand sequence
  numbers after the first, in the window of the server's half-open connection, and the server answers it with a RST.
- **Evidence:** In a run with 12 refusals in 6,000 requests, captures on both sides showed that the server had sent each of the 436 RSTs
  that reached the clients' side. The seven refusals that were read in full had both SYNs. With a plain link instead of the chain,
  23 of 20,000 requests were refused.
- **Fix and test:** None is needed.
