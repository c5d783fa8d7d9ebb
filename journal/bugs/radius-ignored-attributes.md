# A second Filter-Id and a Stop without an address were ignored

- **Found by:** an independent model-run test of the events and of RADIUS.
- **Symptom:** Both requests were answered. The plan was not set, and the identity stayed.
- **Cause:** Only the first Filter-Id was read, and only an address selected a partition.
- **Fix:** The first value that names a plan counts. Such a Stop goes to every partition, which finds the session in an
  index and returns its address. The listener then submits an ordinary Stop, and responds after that one. The first
  step changes nothing, so a repeated request continues after a listener's crash.
- **Test:** `RequestOrderTest.AnyFilterIdCanNameThePlan`, `RequestOrderTest.StopWithoutAnAddressEndsThePlanAndTheFlows`.
- **Rerun:** There is no script.
- **Cost:** One record per partition for such a Stop, and a second commit. Beyond 64 addresses of one session in one
  partition, only the identity ends.
