# One page load emptied the step budget

- **Found:** An independent model-run test of the network functions. With a `file.magic` rule, the download
  after 150 images passed.
- **Cause:** Each description cost the steps of the slowest one.
- **Fix:** The cost follows the result. Measured on 1 KiB: 63 to 76 microseconds for images and PDF, 311 for
  unknown data, and up to 981 for text.
- **Test:** `IdsUnusualMessageTest.APageOfImagesLeavesStepsForTheNextFile`. Its script passes on real
  processes.
- **Cost:** None. A burst of 100 text files still empties the budget, because it does take that time.
