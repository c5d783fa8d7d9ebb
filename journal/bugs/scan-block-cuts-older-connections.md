# One SYN from a blocked address cut older connections

- **Found by:** an independent model-run test of the functions.
- **Symptom:** A forged sweep from a server's port dropped every later packet of five established connections.
- **Cause:** Established connections have no row, so the SYN was a refused flow, whose row matched all packets of its
  ports.
- **Fix:** Only segments with SYN are dropped for a remote source. For a subscriber, the others pass once the remote
  end has sent one.
- **Test:** `ScanBlockTest.RefusedSynSparesAnOlderConnectionOnItsPorts`.
- **Rerun:** The script passes.
- **Cost:** None: such segments always passed on other ports.
