# A second Filter-Id and a Stop without an address were ignored

- **Found by:** an independent model-run test of the events and of RADIUS.
- **Symptom:** Both requests were answered. The plan was not set, and the identity stayed.
- **Cause:** Only the first Filter-Id was read, and only an address selected a partition.
- **Fix:** The first value that names a plan counts. Such a Stop goes to every partition, which finds the session in an
  index and ends its identity.
- **Test:** `RequestOrderTest.AnyFilterIdCanNameThePlan`, `RequestOrderTest.StopWithoutAnAddressEndsTheIdentity`.
- **Rerun:** There is no script.
- **Cost:** One record per partition for such a Stop. The other functions learn no address from it, so flows and the
  plan last until the next holder.
