# A store node rewrites an image of 128 MiB for ever

**Found by** an independent model-run test of the limits.

**Symptom.** With 460,000 RADIUS sessions in one partition, each node wrote 500 MB/s, and output waited 0.6 to 1.2 s.

**Cause.** The pending image counted towards the limit of pending appends, and that limit asks for a new image.

**Fix.** Only appended bytes count. The same load then wrote at most 1 MB in 8 s.

**Test.** `NodeDiskTest.OnlyPendingAppendsStopFurtherAppends`.

**Cost.** A node can hold 128 MiB of appends beside a pending image.
