# `resume` fails on the disk that `save` filled

**Found by** an independent model-run test of the control plane.

**Symptom.** `save` succeeded, and `resume` could not write its mark, so traffic stayed stopped.

**Cause.** The check before the pause created both lists without a block.

**Fix.** It preallocates the space of one mark, and a repeated mark writes nothing.

**Test.** `SavedStateTest.SavedStateIsPrivateAndHasSpaceForItsMark`.

**Cost.** None. A copy-on-write file system can still refuse the write.
