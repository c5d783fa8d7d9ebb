# A collector's catch-up collapsed on a limited link

- **Found by:** an independent model-run test of the event archive.
- **Symptom:** At 100 Mbit/s, 313 MB crossed the link for 17 MB of events. At 20 Mbit/s, a batch of 14 MB never
  arrived.
- **Cause:** The reader repeated a request every 100 ms, and each repeat got a whole chunk. It also closed the
  connection after 2 s without a complete reply.
- **Fix:** An overdue request is followed only by probes, which get empty replies. Replies are ordered, so one that
  precedes the chunk shows that the chunk was lost. Arriving bytes count as progress.
- **Test:** `EventReaderTest.ChunkThatArrivesSlowlyIsRequestedOnce` and `AnswerToAProbeRepeatsALostRequest`.
- **Rerun:** The scripts that showed it pass on real processes.
- **Cost:** Protocol 3, and one round trip after a change of leader.
