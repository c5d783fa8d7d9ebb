# Between two subscribers some rules never acted

- **Found:** An independent model-run test of the network functions.
- **Cause:** The inbound pass guessed from the endpoints whether the outbound one had matched, and knew
  neither its flowbits nor the sender's private port.
- **Fix:** Behind a NAT both passes report their matches to a shared row, and only a surplus alerts. Rules
  with a rate or host bit still use the guess, because their counts are in other shards.
- **Test:** `IdsActionTest.RulesThatMatchOnOneOrBothSidesOfANatAlertOnce`. Its script passes on real
  processes.
- **Cost:** One shared operation for each alert of hairpinned traffic.
