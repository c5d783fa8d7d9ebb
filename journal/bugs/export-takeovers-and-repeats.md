# The export's takeovers fail, or repeat too much

**Found by** an independent model-run test of the archive and its connectors, and one of plain use.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Nobody exported once the sender was cut from its peer and the destination | Its last vote never expired | It expires after 30 s, and `status` has both problems | `CollectorReplacesAnOwnerWhoseVotesHaveStopped` |
| A takeover during a backlog repeated a whole file | Only a file's end added ranges, and only ranges reach the peer | The sender keeps earlier states of the open file, and adds the ranges of those that it passes | `TakeoverWithinABacklog*` |
| A receiver's idle timeout repeated one record for ever | Its close came before the confirmation | The sender closes after 5 s without a record, and replaces an unused connection without an error | `QuietTcpStreamIsConfirmed*` |
| A sender that was cut from one leader had a lag of 0 | The lag ended at the latest partition's time | It starts at the slowest one's. There is still no takeover for this | `SenderThatLacksOnePartition*` |
| `ChainkeeperExportLagging` restarted its 5 minutes | After a handover both collectors' last samples can be 0 | The rule takes the maximum of a minute | `tests/monitoring/alert_cases.yml` |

**Cost.** Up to 7 MB for each destination in a backlog, and a connection for each record of a quiet stream. The earlier states are in memory, so a takeover still repeats the current file if the sender has not seen it grow.
