# A stall of the instances expires the packets at the gateways

**Open.** Found by the whole fault matrix: `scripts/fault-matrix 'stores-function-.*'`.

**Symptom.** With the instances cut off for 40 s, 96 to 351 packets were lost in five cases. 4a32e421 loses as many, and 290a17b4 lost none in the two cases that were run.

**Cause,** by reading. The gateway's credit now keeps packets unstamped during a stall. The leader still runs, so its edge timeout is not [suspended](outage-expires-waiting-packets.md), and it expires those that have waited for 30 s.

**Fix.** Not attempted. A time without commits must suspend the timeout too, and still count as a loss for the scan detector.

**Test.** `KnownIssue.long_stall_expires_packets` is an expected failure.
