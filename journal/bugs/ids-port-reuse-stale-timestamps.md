# A reused port inherited the old connection's timestamp

- **Found:** An independent model-run test of the network functions. All client data counted as stale, so drop
  rules missed divided signatures.
- **Cause:** A restart of the flow kept its timestamp row.
- **Fix:** A restart of a flow or a stream marks its timestamps as obsolete.
- **Test:** `IdsConnectionStartTest.AReusedPortInheritsNoTimestamp`. Its script passes on real processes.
- **Cost:** None.
