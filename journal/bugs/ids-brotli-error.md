# A Brotli error hides the bytes before it

**Found by** an independent model-run test of the normalizer, fragments, ranges and HTTP bodies.

**Symptom.** A client read a signature from the chunk before an invalid one.

**Cause.** The library returns no output from a call that fails.

**Fix.** After an error the new bytes are decoded again, one at a time. The discarded window is charged after the searches.

**Test.** `IdsHttpTest.ABrotliErrorHidesNoEarlierByte`.

**Cost.** A malformed body is decoded twice.
