# Mass scanning looked like an outage

- **Found by:** an independent model-run test of the functions.
- **Symptom:** 40 of 48 subscribers scanned for 200 s, and none was reported.
- **Cause:** The scanners' own timeouts were the evidence of the outage that excused them.
- **Fix:** A failure is evidence of an outage only on a service that usually answers the subscriber, and only while
  its failures are no scan beside its usual answers.
- **Test:** The traffic models `MassScanOf*`. `LongBlackholeOfAPublicAddress` guards the other side.
- **Rerun:** The script passes.
- **Cost:** A mass scan of the usual service is reported only after it has exceeded that bound. If it gets a few
  answers, it still equals an outage of most destinations.
