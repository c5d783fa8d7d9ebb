# `drain` counts one spare for several segments

**Found by** an independent model-run test of the control plane.

**Symptom.** The drain was accepted, and waited until its timeout.

**Cause.** The check ran for each segment alone.

**Fix.** It counts the segments without an instance against the spares. Such segments also get spares first.

**Test.** `ControllerTest.DrainNeedsOneSpareForEachSegmentThatItEmpties`. The original script passes on real
processes.

**Cost.** None.
