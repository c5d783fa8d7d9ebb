# A second `drain` ends the first

**Found by** an independent model-run test of the control plane.

**Symptom.** A drained host that a new controller had not heard returned to service.

**Cause.** Each drain erased the nodes that the controller did not know.

**Fix.** A node is erased only once another process has its address, or beyond 4,096 silent ones.

**Test.** `ControllerTest.SecondDrainKeepsANodeThatTheControllerHasNotHeard`. The original script passes on real
processes.

**Cost.** At most 57 kB of the description.
