# A fragment with a reused IP ID was translated as the earlier datagram's

- **Found:** An independent model-run test of the functions. Only a one-line description remained; the tests
  reproduce three ways.
- **Cause:** A dropped first fragment left the earlier row in force. A complete datagram's row accepted any
  fragment, which also extended it to 2 s.
- **Fix:** A dropped first fragment ends the row. A complete datagram accepts only fragments that fit it, for 100
  ms. One that fits and overtakes its own first fragment in that time cannot be told from a duplicate.
- **Test:** `NatTest.DropsTheLaterFragmentsOfADroppedDatagramWithAReusedId` and the two tests after it.
- **Cost:** None.
