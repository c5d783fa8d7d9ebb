# An outage of one remote network blocked its users

- **Found by:** an independent model-run test of the functions.
- **Symptom:** Ten of 100 subscribers used a service that failed for 90 s. All ten were blocked.
- **Cause:** Their answers left `window` while their attempts went on, and an outage needed most subscribers to fail.
- **Fix:** The detector keeps each subscriber's usual answers per service, and applies `failure_ratio` to those that
  timeouts have replaced. A row per remote network was rejected on paper: a service's servers can be anywhere.
- **Test:** The traffic models `OutageOfOneNetwork*` and `OutageOfOnePhone`. `ScanOf*AfterBrowsing` guard the other
  side.
- **Rerun:** The script passes.
- **Cost:** One more lookup per answer, and 56 B per subscriber and service; speed not measured. A scan of a service
  that the subscriber uses is missed at up to `failure_ratio` times its usual answers.
