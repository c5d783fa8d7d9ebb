# Autoscaling

## The measure

CPU time is always 100% with `--busy-poll`, and a packet rate says nothing about the cost of a rule
set. The load is therefore the wall time from a wake-up with input to the end of the flush that
follows. It includes time during which the process was preempted, so an overloaded host raises it.

## The policy

The new count aims at the middle of the band, in one step. Steps of one instance would move
partitions eight times on the way from 4 to 12. The lower threshold is at most half of the upper one,
because a second instance halves the load of the first.

Scaling in uses the peak of the whole delay. In the first run of `scripts/autoscale-demo` that gave
two steps, 12 to 7 to 4, on the way down.

## Measurements

The demo first lowered the thresholds to 10% and 4%, so that one replayer suffices. Its first run, on the
shared 32-core machine, had 4 instances at 2,000 packets/s, 8 at 20,000 and 12 at 50,000. The
second run needed 400,000 packets/s, the demo's highest step, for 12, so the thresholds are now 7%
and 3%. The third run reached 12 at 50,000. The load at one rate varies this much on a shared
machine, so the test in ctest sets the busy time itself, in virtual time.

The demo now uses the default 70% and 30%. With those, 12 instances need a total load above 5.6, so
the demo makes each packet expensive instead of sending more: 20 regular expressions without a
literal. On 16 shared CPUs it had 4 instances at 10,000 packets/s, 8 at 20,000 (total load 3.72) and
12 at 30,000 (7.01), and returned to 4 in one step. That run took 187 s. A second run returned by way of 6.
Its overloaded steps caused enough failovers to raise the FrequentFailovers alert.

## What failed

The status first carried the load as a `double`. The codec treats a type that it does not know as an
aggregate, and recursed until the controller's stack overflowed. The load is now a percentage.
