# An old version of a file erases a newer one

**Open.** **Found by** an independent model-run test of 57023be. No fix was tried.

- **Symptom:** A blocked file arrives if a stalled old response continues after the first range, or the newer one is reset on an older connection. Regressions of c514031.
- **Cause:** By reading: a range from offset 0 joins a stalled response, and `report_responses` orders by flow ID.
- **Test:** None yet.
