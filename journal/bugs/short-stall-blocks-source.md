# A short stall blocks an innocent source

**Open.** **Found by** an independent model-run test of 57023be. No fix was tried.

- **Symptom:** With `attempt_timeout = "1s"`, a stall of 1.7 s gives a `scan` event and a block.
- **Cause:** By reading: `kMinLateDeliveryDelay` is a constant 2 s.
- **Test:** None yet.
