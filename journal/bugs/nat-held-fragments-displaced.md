# Fragments that passed two gateways were lost above 512 datagrams per second

- **Found:** An independent model-run test of 1c1e9b9. At 700 datagrams per second, 2,288 of 2,800 last fragments were `unknown_fragment`.
- **Cause:** The second gateway holds each for 1 s. In that time later datagrams displaced its row at the subscriber's quota of 512.
- **Fix:** The default quota is 4,096 incomplete datagrams while the table is at most an eighth full. A gateway's byte limit releases held fragments
  before a subscriber has that many there.
- **On the way:** A default of 4,096 at any occupancy would let 8 flooding subscribers, instead of 64, cut everybody's quota to 4.
- **Test:** `NatTest.N9TranslatesThousandsOfDatagramsWhoseLaterFragmentsAreHeld`.
- **Cost:** 50 flooding subscribers now cut that quota, and a flood fills `expired_datagrams` sooner. Above 8,192 rows the quota of 512 still applies.
