# Multipart range responses exhausted the step budget

- **Found:** An independent model-run review of 2a7a26c. Among four responses of 1,500 parts in segments of 100 bytes, signatures were missed.
- **Cause:** Each segment parsed the whole stored body again, so the steps grew quadratically.
- **Fix:** A `ByterangeCursor` in the parser's state continues where the previous segment ended. Saved state without one starts at offset 0.
- **Test:** `IdsFileRangeTest.ManySmallPartsInSmallSegmentsStayWithinTheStepBudget`.
- **Cost:** 48 bytes per open multipart response.
