# A refused reload excludes the store nodes for good

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The new program added a function with a raised state version while the store nodes were old. The reload
failed, every group then counted as stopped, and no restarted node could join.

**Cause.** A member reports a refused update as `join_error`. The controller dropped such a node from its view, so it
never sent the reverted layout that clears the error.

**Fix.** A member stays in the view. Its refusal ends the pending reload with that error, and it gets updates until
the error is gone. An addition waits until every live store node has accepted it. Only the controller has changed, so
this holds for store nodes of 0.2.0.

**Test.** `ControllerTest.AdditionThatTheStoreNodesRefuseChangesNothing`, and
`protocol_upgrade_test.test_new_program_adds_a_function_to_old_nodes`.

**Cost.** None.
