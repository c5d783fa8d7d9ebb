# Alarms for defective functions

Two rare failures of `defective_function_test.py` looked like races in the test. Both were defects of the product.

## A new leader forgot a halt

CI failed once: `status` exited with 0 for a partition that a nondeterministic function had halted. 240 repeats of the test,
24 at a time, all passed. The failed output showed the killed store node as dead, which takes 300 ms, and the controller
moves leaders just after that. Polling `status` then showed the defect in 4 of 4 runs: for about 0.5 s after each leader
change the partition counted as running. The halt was only in the leader's memory, and returned with the instance's next
probe of the shard, whose interval grows to 1.6 s. The simulator measured 1.44 s. No packet passed in that time.

| Option | Verdict |
| --- | --- |
| Let the test wait for the alarm | Hides a wrong `status` |
| Replicate the halt | Needs a log entry, a snapshot field and a rule that clears it |
| The instance repeats the halt before each position | Chosen. A leader activates no instance without its position, and until then `status` shows the partition as waiting |

If the leader and that instance both fail, the alarm is absent until the next instance has repeated the batch.

## A slow crash was not a crash

At a load average of 250 the other test timed out: both instances were dead, and nothing was suspended. A crash counted only
if the connection of the *active* instance closed. The first process took over 50 ms to exit, so the heartbeat timeout came
first, and it was no longer active. Production would meet that more often than the test: a core dump keeps the sockets open,
and an endless loop never closes them. Such a packet stopped every instance in turn, with no backoff, alarm or capture.

| Option | Verdict |
| --- | --- |
| Also count a late disconnect | Not enough: the leader resets the connection of a silent peer after 500 ms, and a hang has no disconnect |
| Count every timeout | An overloaded machine would raise alarms, and write subscribers' packets to the crash directory |
| Count 250 ms of silence after the failover, permanently | A slow batch would collect a suspension of a minute while its first execution still ran |
| The same, but an instance that answers again ends the suspension | Chosen: `CrashTracker` |

The cost: if both instances of a partition lose power together, the partition is suspended for 100 to 200 ms, as it already
was when both were killed. The simulator's crashes had closed their sockets at once, so no seed could find this.

## What a review found in that fix

The simulator ran 4 partitions on 2 instances for 60 s. An instance exited 1 s after its crash, and restarted 1 s later.

| Code | Longest time without a commit in a healthy partition, seeds 1 to 3 |
| --- | --- |
| Before | 18.7, 27.5 and 9.3 s |
| The first `CrashTracker` | 19.3, 19.2 and 55.3 s |
| A suspension restarts with the next instance, and only an instance that got a batch counts | 2.5, 2.5 and 14.5 s |
| Chosen: the same, with the restart from the third crash on, and during an alarm a failure counts at once | 5.6, 5.6 and 5.0 s |

The suspensions had ended while no instance ran, so all partitions reached the next one together, and doubled together.
Over 6 seeds and 6 pairs of delays, a healthy partition is now suspended for at most 1.1 s at a time.

With a failure timeout above 500 ms, the stall timeout fires first, and the hung instance still counted as alive. The tracker
now requires an answer to a heartbeat that was sent after the failover.
