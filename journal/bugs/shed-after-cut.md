# After one gateway's cut, another shed the replies

**Found by:** an independent model-run test of the gateway.

**Symptom:** Requests left through one gateway and replies returned through another. After cuts of 3 s at the first, the
second shed 6,348 to 19,297 of 260,000 replies, at a constant load.

**Cause:** The second gateway saw a gap and then the replies to the backlog. It credited only 400 ms of a gap, and took the
rest for a surge.

**Fix:** The leader knows when an edge returns from a silence with records that have waited. It then tells all edges that
the partition is catching up, for 1 s plus four times the fault's duration, and only a full queue starts shedding
(872e4e5 and ac54a84).

**Test:** `LoadShedderTest.ShedsNothingOfTheRepliesToTheBacklogOfAnotherEdge`.

**Rerun:** At fc1c1fc, the reproducer got all 260,000 replies.

**Cost:** A flag in each egress header. A real overload within that time queues until the time ends or a queue fills.
