# One slow clock set a new group's time

- **Found by:** an independent model-run test of the replication core.
- **Symptom:** With one store node an hour behind and one paused during `init`, stamps were an hour early. Time jumped
  when the paused node returned, and mappings expired.
- **Cause:** Two measured clocks made a majority, and the lower one won. After 500 ms, a single clock was enough. A
  restored log voted with its old time.
- **Fix:** Until the log has a present time, a group needs two clocks that agree within 1 s, or three. It asks the
  controller's if the voters' do not decide. Waiting alone would have stopped `init` for as long as the pause.
- **Test:** `FirstTimeTest.OneWrongClockHasNoEffectWhileAnotherIsUnmeasured`.
- **Rerun:** The script passes.
- **Cost:** A new group waits, with a warning in the log, while two clocks disagree, a voter is unreachable, and the
  controller is on one of those two hosts.
