# Dead flows kept their buffers until a subscriber was not inspected

- **Found:** An independent model-run test of the network functions. A blocked download passed on its 42nd
  attempt, and aborted transfers had the same effect.
- **Cause:** A blocked flow kept its buffers for two hours. So did any connection that ended without an exact
  RST or two FINs.
- **Fix:** A block frees the buffers. For all other endings, `BufferReclaimer` frees those of idle flows when
  a subscriber's, a server's or a partition's quota is nearly full. Accepting more RSTs would have left
  abandoned flows, and helped forged RSTs.
- **Test:** `IdsDropTest.BlockedFlowsKeepNoBuffers` and `TheNextFlowIsInspectedAfterAnyMixOfDeadOnes`. The
  three scripts pass on real processes.
- **Cost:** Three more lookups for each segment within the depth, and a flow with buffers moves its deadline
  four times per second; not measured. A full partition or server quota costs a scan of the flow table.
