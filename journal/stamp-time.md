# Stamp time follows the hosts' clocks

## Problem

A group read the wall clock once, and each later leader continued from the last logged time. That is a
lower bound: every new replica lost the age of that entry, for good. An operator measured 0.49 s after
five rolling restarts, and 6 to 61 s after a restart during a `save`, when no tick is logged. The port
look-up then named the wrong subscriber.

## Options

Only the last was built (18f30a1).

| Option | Judgment |
| --- | --- |
| Ticks during a pause, or the leader's time in each snapshot | Removes the large error, but each handover still loses one delay, and nothing ever corrects the sum |
| The leader's wall clock, never going back | One host that is an hour ahead moves the group's time for good, and expires every flow |
| The leader slews towards its own wall clock | A wrong host still has an effect, and 60 s take 100 minutes at 1% |
| The median of the voters' clocks | Chosen. It has no history, so no error accumulates, and replicas are in different failure domains |

## Details

- **Steps of all hosts.** `test_wall_clock_steps` steps every process by 40 days and expects no effect,
  but a cluster that started before its clocks were synchronized must follow the correction. A node
  therefore ignores a step of its own clock for 60 s. The partition logs a `clock_offset` event meanwhile,
  and the look-up answers only if both times give the same holder.
- **Errors must be on the early side,** because time can jump forward and never back. A peer's offset
  starts at the lower bound of its round trip, and moves only when a later round trip excludes it.
- **A handler's `now` can be stale.** It is read before the socket, so after a pause of the process a new
  log entry seems to come from the future. The old clock had that fault too. Both the log's time and the
  replies are now evaluated in the next poll.
- **My first slew could not work.** A leader took its own stamps as a lower bound when they committed,
  which would have undone each correction. It now ignores the log while it leads.

## Results

In the simulator (`clock_test.cc`), 100 restarts of the leader leave less than 2 ms, and the replacement
of all replicas during a 6 s pause less than 10 ms. [The port look-up](port-lookup.md) has the run with
real processes. The cost is four round trips per second to each store node that shares a group.

The scenario with one partition's clock an hour ahead needed `replicas = 1` afterwards: three hosts that
differ by an hour each now agree on the middle one.

## Left as it is

If most hosts are ahead for over a minute, stamp time follows, and returns at only 1%. With one replica,
its host is that majority.

No rate of return is right. Time cannot go back, because functions keep times in their rows. So to lose an hour within
T, every interval must shrink by an hour divided by T, and the rate limiter passes that much less for all subscribers.
At chrony's 8.3% an hour would take 12 hours instead of 100, with that loss of bandwidth; this was not built. A complete
fix needs two times in each stamp: one for durations that never follows a step, and a wall time for events.
`ClockKnownIssueTest.StampTimeReturnsAfterAllClocksWereAhead` shows the offset.

## A steady clock for rates

A client's record once showed a bucket 189 B, or 15 ms of its rate, above its bound, on a busy machine after a store node's pause of 75 s. The data was lost.

**What the bound needs.** Let H be one clock that never runs faster than real time. If each packet is dated between H at its arrival and H at its departure, then the
packets that arrive and leave within T have dates within T. So a late date is harmless, and only an early date or a fast clock can break the bound. Reading the code gave three of those:

| Cause | Evidence without the fix | Fix |
| --- | --- | --- |
| A handler's `now` was read before `recvmsg`. A node that was descheduled between the two measured a gateway's clock too early, kept that minimum for 10 to 20 s, and then jumped | `policing_record_test` with reads delayed by 30 ms: buckets of 5,000 B passed 5,693 and 6,749, against at most 4,989 with the fix (one run each, busy machine) | The transport reads the clock after each read |
| Stamp time follows a lasting step of the wall clocks | `LimiterClockStepTest`: the step refills the bucket | Steps are logged, and the limiter subtracts them |
| A new leader's median differs from the old one's | The same kind, by the error of the measurement | The same |

The first fits the report, which needs no step of any wall clock; the guess at the time was the second. Twelve SIGSTOPs of 100 ms did not hit the gap, because an idle node stops inside `epoll_wait`.

| Option | Verdict |
| --- | --- |
| Subtract the steps from `arrival_time` itself | It could no longer be compared with deadlines and progress records |
| Keep each gateway's offset in the log, and never raise it | Exact for one gateway. But congestion raises an offset for good, and two gateways then differ by it |
| A new leader continues from the last applied entry | Built. An idle follower applies an entry only with the next heartbeat, so one failover lost 31 ms of tokens |
| **It continues from the steady time in the last append requests** | Chosen. It loses one trip, and 500 ppm of any time without a leader |

A record carries the step and not the sum, so a function's steady clock is in its own state and survives a restore. A shard's step travels with its next
reply to the verifier, because no rule on the requests' times can tell a step from a stall. A leader ignores changes below 1 ms, which would cost a record each.

A late date keeps the bound, but followed by exact ones it joins packets to a burst. A new leader's first datagram from a gateway may have waited, so it starts from the clock that the gateway's statuses have given it.

`SteadyArrivalTimesNeverAdvanceFasterThanRealTime` compares every pair of 900 packets with the simulator's own time, under steps of -200 ms to 40 days, restarts and pauses.

**What remains.** Dates have a resolution of 1 ms: the records of a run share a stamp, and a run per frame would multiply the egress datagrams. Across a restore no process has measured the time, so it is the wall clocks'.

### The tokens that a new leader costs

The promise that conforming arrivals lose nothing has a limit at a change of the leader, of up to one round trip between hosts.

**Proof.** A subscriber empties its bucket through gateway A, beside the leader. Later it sends through gateway B, beside the next leader. A round trip between the two sites takes r.

| History | Delay from A to B | From B to A | The packets at B |
| --- | --- | --- | --- |
| 1 | r | 0 | Arrive exactly as the tokens do |
| 2 | 0 | r | Arrive r earlier, and every clock at B is ahead by r |

Each process receives the same messages at the same readings of its own clocks, wall clocks included, so the input is equal. In history 1 every packet must pass.
In history 2 they exceed burst + rate × T by the tokens of r, for every T from the first packet on. To pass them r later would serve both, but only for as long as it delays
all later packets of that subscriber, and the limiter queues nothing. It takes the safe side for its bound: the least elapsed time that the messages prove.

`LimiterFailoverTest` asserts that side with trips of 5 ms: an excess is still dropped whole, at most the tokens of r are lost, and a sender that keeps them loses nothing.

**The proof needs two gateways.** For a subscriber that stays at one surviving gateway, that gateway's clock has the exact interval. No row records its gateway, and these ways to use that were rejected on paper:

| Option | Why not |
| --- | --- |
| Keep each gateway's offset across leaders | A date can then lie after the departure, which breaks the bound against another gateway |
| Advance the steady clock by the least loss over all gateways | An offset that congestion has raised becomes a lasting gain of tokens. On a LAN, the noise of the offsets equals the trip |
| Start from an upper bound | Each failover adds tokens |

**Checked** by [a reviewer](review-of-the-last-changes.md#the-tokens-that-a-new-leader-costs): the proof holds for a subscriber that changes its gateway. For one that stays, the loss was a bug, which the next section fixes.

### A lead, and a delay of the commit

The objections above all assume that a packet leaves as early as it can. But the leader decides when it leaves, so a late date is safe if the departure is as late.

- The partition's state has each edge's last offset to the steady clock.
- A new leader runs the functions' steady clock ahead of its lower bound H, by the least *lead* with which no edge's dates step back. Other edges' dates step forward, which costs nobody a token.
- A batch commits no earlier than the lead after its stamp. So each date is still between H at the arrival and H at the departure, with the same H as before, and followers still get only H.
- The lead decays at 500 ppm, in steps of 100 us. Otherwise each failover would add to the delay for good.

No commit waits if the stamp's replication and the instances take longer than the lead. The cost without a lead is one look-up per frame and one per batch, in maps that are normally empty.

| Option | Verdict |
| --- | --- |
| A bucket keeps its edge's ID and clock | On paper. It needs the ID in each descriptor and row, and helps no subscriber whose flows use two gateways |
| A lead for each edge, without decay | On paper. `arrival_time` cannot exceed the stamp's time, so the other edges' would have to be early, which the progress records exclude |
| One lead for the partition | Built (`SteadyClockLead`) |

| Simulator test | With the fix | With a part of it disabled |
| --- | --- | --- |
| `ConformingSenderAtOneEdgeLosesNothing`, trips of 5 ms | No drop | 5 drops without the lead |
| `SteadyArrivalTimesContinueAcrossSeveralLeaders`: two edges, four failovers, all pairs of packets | At most 1.5 ms and the drift are lost | All 8 seeds fail without the lead |
| `ContinuedOffsetOfACongestedEdgeDelaysCommitsUntilItHasDecayed` | The bound holds | It is exceeded by 7 ms without the delay |

**The known issue's test was wrong.** It kept no token, because its first packet at the rate arrived with the burst, and it dropped 1 or 2 packets without any failure (8 seeds). It now keeps 2 ms of tokens.

**What remains.** A sender within 500 ppm of its rate can lose the lead while it decays. No clock here measures a rate more exactly, and the bound needs the slow side.
The lead is at most 50 ms, which is the budget for the delay of all packets of the partition; a longer round trip still costs the tokens of the rest. [A reviewer](review-of-the-last-changes.md#product-changes) has read the code against this section.

## The rules as implemented at commit deb23283

With a live clock, a group's time is the median of its voters' wall clocks, which store nodes measure
from each other four times a second. The voters of one host have one vote, and the log breaks a tie. A group's first
time needs two clocks that agree within 1 s, or three, of which the controller's can be one. One wrong clock
therefore has no effect on a group with three hosts, and neither has a pause, a restart or an election. A node ignores a step of its own clock until the step has lasted 60 s. Time
never goes back: if it is ahead of the median, it runs 1% slower. The log has each such step, so functions also get a *steady* clock, which never advances faster than real time. An idle partition gets a tick
every 100 ms, or up to every second with 1,000 partitions.
