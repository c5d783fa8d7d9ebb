# One subscriber's flood let the fragments of others pass a rate rule

- **Found:** An independent model-run test of 392e32d. After 66,000 drops of one subscriber, all 100 datagrams of another passed
  `count 2`, each with a duplicated last fragment.
- **Cause:** One subscriber could fill `dropped_datagrams`, and a drop without a row does not apply to copies of its fragment.
- **Fix:** A subscriber gets, for each direction, at most as many rows as are still free. The table has twice the rows, so a single
  subscriber keeps its 65,536.
- **Test:** `IdsFragmentHistoryTest.AFloodOfOneSubscriberLetsNoCopyOfAnotherPassARateRule`.
- **Cost:** Up to 131,072 rows per partition, and a table of row counts.
- **Open:** Beyond its share, the flooding subscriber's own copies pass, and no counter shows it. Inbound, the share is the receiver's.
  `IdsRateKnownIssueTest.AFloodLetsNoCopyOfTheSameSubscriberPassARateRule` shows it.
- **Tried:** Dropping the subscriber's fragments while its share is full. That drops good ones too, and inbound any remote host could cause it.
  Without a row, a copy of a dropped last fragment looks like a good datagram whose last fragment comes first. That test has both inputs.
