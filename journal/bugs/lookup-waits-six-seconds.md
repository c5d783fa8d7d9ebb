# A look-up waited 6 s

- **Found by:** an independent model-run test of the event archive.
- **Symptom:** A time 2.9 s ahead took 6 s without a collector.
- **Cause:** The wait lasted while the queried time was within 3 s, in either direction.
- **Fix:** It also has a deadline.
- **Test:** `event_command_test.test_lookup_of_the_near_future_waits_three_seconds`.
- **Rerun:** The script that showed it passes on real processes.
- **Cost:** None.
