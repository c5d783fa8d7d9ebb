# Naming a person only from complete logs

## Problem

A look-up of sessions took the absence of a request for evidence, wherever the files began and ended. A collector that was catching up proved the previous holder.

## Rule

A request that contradicts a session can be in any partition: one with the session's other address, or one without an address. `CompleteIntervals` therefore intersects the runs of all
partitions' logs. Each request carries the interval that contains its stamp. A claim ends with that interval, and a proof needs both requests in one. A request names nobody if it
is dated before its interval, since the gap can hide one that overtook it.

An answer from incomplete files is thus one that the complete files gave at some earlier moment, or none.

## Options

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| Is a planned stop a gap? | No, if the files reach the saved position and have the next start | Every open session would lose its name without a fault, and one without Interim-Updates for good |
| Is a recovery? | No, if the files reach the kept position, and the collector's previous file exists | The event does not tell a power cut, which loses no answered request, from `recover`. The batches that `recover` loses count as lost requests |
| Is an outdated restore? | Yes | A collector that was down has the same files as one that saw the cluster's end |
| The ends of the partitions differ at the present | Up to 2 s count as in transit | The exact intersection would add a line without a name to every open lease |
| Shorten each interval by `max_unstated_delay` before a gap | No | A later fault would then withdraw a proof that was already given |
| Read all files for the intervals | No: 2 hours, 26 hours or all, as the requests require | A look-up of one time would grow with the archive |
| Report clock offsets from 10 ms, instead of a margin before each lease | The margin | A smaller step also leaves stamp time ahead, and existing archives have no such report |

## What the property test found

`IncompleteArchiveTest` removes each file and each partition's range in turn. The first version of `--imsi` reported the gaps and the claims that they cut, and still omitted
leases just before a gap. The request that proved them was in the gap, and another holder's Acct-Session-Time had ended the unconfirmed claim. So a session that is open at
the end of an interval is now unknown from its last request on, unless a claim covers it.

A session whose requests are all in a gap leaves no trace, as if they were lost. `--imsi` reports it only if the range includes that gap.
