# A gateway's link that dropped packets above 500 B stalled partitions

- **Found by:** an independent model-run check of recorded traffic.
- **Symptom:** Three of eight partitions stalled for the whole fault, and `status` named no link.
- **Cause:** Datagrams shrink only to 576 B, and the leader's heartbeats, which passed, were smaller.
- **Fix:** Heartbeats to an edge, and their answers, have that size. The link then fails like any other, and the leader
  hands over.
- **Test:** `FalseAlarmTest.LinkThatCarriesOnlySmallDatagramsOfAnEdgeHasFailed`.
- **Rerun:** The script passes.
- **Cost:** About 55 kB/s in each direction while the link to an edge is monitored. `Ping` and `Pong` changed.
