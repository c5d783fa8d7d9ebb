# A group that moves to an incomplete set gets a majority on one host

**Found by** the simulator's seed 200000344, while the placement of replica sets was changed.

**Symptom.** One of three racks was drained, and a member of a regrouped set died during the move. A partition ended
with two of three replicas on one host, although other hosts were in service.

**Cause.** With too few domains the set gets no substitute. The group kept one of its previous voters for the open
position, whatever its host.

**Fix.** `get_target_voters` fills that position with the store node of the least risk, preferably a current voter.

**Test.** `TargetVotersTest.GroupThatMovesToAnIncompleteSetGetsNoMajorityOnOneHost`.

**Cost.** One more copy of such a group.
