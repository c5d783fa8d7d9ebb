# A stalled listener made an old Start win

- **Found by:** an independent model-run test of the events and of RADIUS.
- **Symptom:** A Start without Event-Timestamp that waited in a socket replaced its successor.
- **Cause:** Its arrival was the time of `recvfrom`.
- **Fix:** The arrival is the kernel's timestamp.
- **Test:** `test_start_that_waited_in_a_paused_listener_is_late` in `tests/scenarios/radius_test.py`.
- **Rerun:** The script passes.
- **Cost:** None.
