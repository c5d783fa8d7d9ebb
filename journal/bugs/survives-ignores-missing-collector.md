# `Survives` promises a restart that then waits

**Found by** an independent model-run test of a site's operation.

**Symptom.** With one store node and the only collector down, `power_cut` was true. After the cut no group restarted.

**Cause.** The prediction counted working disks. It knew neither of the restart's need for a witness, nor of a group without a flushed image.

**Fix.** The controller predicts from the images, beside the code that decides a restart.

**Test.** `PowerCutTest.StatusPredictsTheWaitForAMissingDiskWithoutACollector`. `CrashPointTest` compares each positive prediction with the result.

**Cost.** It needs protocol 8.
