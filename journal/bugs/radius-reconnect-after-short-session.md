# A prompt undated reconnect had no identity

- **Found by:** an independent model-run test of 2c61136. Both cases were regressions of that day's fixes.
- **Symptom:** A client without Event-Timestamp reused an ID within 30 s of the previous session's start. The reconnect had no identity if that session
  had moved, or if its Stop had only one IP version.
- **Cause:** The Start could be a late one of the stopped session. The directory did not use that session's known Start, and did not learn that a Stop had
  ended the omitted address.
- **Fix:** An address that Acct-Session-Time dates to a known Start competes with no later Start. An address that a Stop has released through the directory
  reports that back. A Stop whose IPv6 attributes give no report, such as a Delegated-IPv6-Prefix, now ends the session's /64 too.
- **What failed:** The first rule at first also separated two addresses of one late dual-stack Start, and raised a model's wrong identities from 26 to 44.
- **Open:** If the reconnect gets the address to which the previous session had moved, that partition takes its Start for the stopped session's own
  (`DualStackReconnectKnownIssueTest`). A Stop with the address always had that effect.
- **Test:** `AddressChangeTest.UndatedReconnectAfter*`, `.DualStackSessionWithALate*` and `AccountingRequestTest.StopWithOnlyADelegatedPrefix*`.
- **Cost:** One more record for each address that a Stop omits.
