# ESP packets suppressed `nat_quota` events

- **Found:** An independent model-run test of the functions. A refusal after 200 s without one had no event.
- **Cause:** Portless packets extended the episode, whose row also limits ICMP errors.
- **Fix:** They no longer extend it. The row outlives the episode only for the ICMP interval.
- **Test:** `NatTest.PortlessPacketsExtendNoQuotaEpisodeAndKeepTheIcmpRate`.
- **Cost:** None.
