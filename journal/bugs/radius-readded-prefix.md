# After a prefix was removed and added again, the look-up named the previous holder

- **Found by:** an independent model-run test of the core.
- **Symptom:** An address changed hands while its prefix was absent. Later look-ups named the first holder, with status
  0.
- **Cause:** The NAT kept the address's session, and the listener discarded its requests.
- **Fix:** The listener submits those requests too, and the NAT applies them if the address has a session row. Ending
  the identities at the reload would miss an abandoned reload, which listeners can see although no partition does.
- **Test:** `LocalListenerTest.test_session_follows_its_requests_while_its_prefix_is_removed`.
- **Rerun:** The script passes.
- **Cost:** A request for an address outside `subscriber_prefixes` now needs a commit before its response.
