# A blocked server opened new UDP flows

- **Found by:** an independent model-run test of the clients.
- **Symptom:** After `block`, about half of a server's datagrams to the mapped ports of other subscribers passed.
- **Cause:** A datagram that matched the server's lossy summary of answered flows counted as a late reply, and so never
  asked for the block.
- **Fix:** Such a datagram is still no evidence, but a block applies to it.
- **Test:** `ScanWithdrawalTest.BlockOfAServerCoversTheNewFlowsThatMatchItsSummary`.
- **Rerun:** The script passes.
- **Cost:** One shard operation for each such flow, and one per second until it is answered.
