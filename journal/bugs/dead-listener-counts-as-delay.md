# After a failover, a dead listener's last response counted as a waiting packet

- **Found by:** an independent model-run review of `HandoverTest`, in which `packets_delayed` kept one `since` for over 5 s.
- **Symptom:** Look-ups of blocks that changed hands exited with 3 until `edge_timeout`, although no packet waited.
- **Cause:** Only an edge's datagrams told the leader that it sends commands. A new leader gets none from a dead one, and
  took its unacknowledged outcomes for packets.
- **Fix:** The leader counts only edges whose replicated session has had a packet.
- **Test:** `EventLogTest.NewLeaderReportsNoDelayForADeadEdgeWithoutPackets`. `HandoverTest` had accepted any logged delay or
  late report as a cause of status 3. It now checks both against its client's own record, and derives each look-up's status.
- **Cost:** None.
