# An outage blocked few or idle subscribers

- **Found by:** an independent model-run test of the functions.
- **Symptom:** After five minutes without answers, or with three subscribers, an outage blocked all of them.
- **Cause:** An outage needed five subscribers with answers in the last five minutes.
- **Fix:** Usual answers last a day. Also, it is an outage if two subscribers keep failing while nobody gets a reply.
  Only ports 80 and 443 and services that have answered count for that, so a worm in a silent network is still
  blocked.
- **Test:** The traffic models `OutageAfterIdleMinutes`, `OutageOfThreePhones` and `Start*WithinAnOutage`.
  `WormStormWithoutAnyAnswer` guards the other side.
- **Rerun:** Both scripts pass.
- **Cost:** Several scanners of port 80 or 443 are missed until any subscriber gets a reply. The shared operations
  changed, so `state_version` is 2; saved rows are unchanged.
