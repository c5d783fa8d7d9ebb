# A late Start after a prompt Stop left the previous name

- **Found by:** an independent model-run test of the clients, at 122c68b.
- **Symptom:** A Stop took 0.4 s, and the next holder's Start 1.8 s. The look-up named the previous holder for the next one's packet before the Stop's arrival.
- **Cause:** A late Start had an event only if the previous session's Stop was dated after it. The identity lasts until the Stop's stamp.
- **Fix:** It also has one if that stamp follows the earliest time of the start.
- **Test:** `LateReportTest.LateStartInTheSecondOfAPromptStopIsReported`. `HandoverTest` counts a `late_start` as a doubt about the previous holder.
- **Cost:** Status 3 between those two times.
