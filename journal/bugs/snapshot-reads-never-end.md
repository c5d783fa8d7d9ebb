# Snapshot reads never ended on a slow link

- **Found by:** an independent model-run test of the control plane.
- **Symptom:** `save`, `state` and `bench-cluster` read nothing in 60 s over 4 to 50 Mbit/s, and received seven times
  the state.
- **Cause:** Each repeated request queued another copy of a reply that was only late. After 2 s without a whole reply,
  both ends abandoned the transfer.
- **Fix:** The fetcher sends small probes, and repeats a request only if a probe's answer overtakes the reply. Arriving
  bytes are progress, and the probes keep the offer open. Whether this also caused the unreadable state on 1,000
  machines is unverified.
- **Test:** `SnapshotTransferTest.*`.
- **Rerun:** The script passes for all three commands.
- **Cost:** A lost reply costs one more round trip. `FetchPieces` and `Pieces` changed.
