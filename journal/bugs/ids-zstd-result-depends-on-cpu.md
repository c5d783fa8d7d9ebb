# A damaged zstd body decoded only on CPUs with BMI2

- **Found:** An independent model-run test of the network functions. A record from one CPU failed verification
  on an emulated Nehalem.
- **Cause:** libzstd's BMI2 Huffman loop does not check that a stream ends exactly, its portable one does, and
  no parameter selects between them.
- **Fix:** `ZstandardLiterals` decodes each Huffman stream first. If one is damaged, the library gets the
  literals raw. Rejecting such frames would have let them hide a signature from the detector but not from most
  browsers. A private build of libzstd would have lost the distribution's updates.
- **Test:** `IdsDeterminismTest.ADamagedHuffmanStreamHidesNoLaterFrame` and `ValidZstdFramesDecodeExactly`.
  Its script passes on real processes.
- **Cost:** Literals are decoded twice; not measured. A damaged block whose raw form exceeds 128 KiB is
  malformed on every CPU.
