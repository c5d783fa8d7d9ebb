# Splitting a batch whose result is too large

**Problem.** A result above 240 MiB halted its partition. [Larger messages](arrival-and-progress.md#an-attempt-to-remove-the-halt) stopped the store nodes instead.

**Rule.** Results do not depend on the bounds of batches. So once an oversized batch follows the checkpoint, its leader logs a `SplitEntry`, which replaces it by ordinary batches with the same stamps,
renumbers the later ones, and starts a recovery epoch. The instances load the checkpoint, and run the pieces. Event positions, disks, standbys and the verifier see only ordinary batches.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The number of pieces | Fixed in the entry, from the size of the first result. A piece that is still too large is split again | One piece at a time, each naming the next deadline: every piece would renumber the pending batches |
| Where to cut | Evenly in the records, or in the time of a tick, and around the deadlines that the leader samples from its tables | A hint from the instance, which needs a size check for each timer |
| Timers of one deadline | Steps 1 ns before it, each of which runs them up to 7.5 MiB of results: first those of the complete phase, then the others. The time of the checkpoint, and so of the event log, does not pass them | Steps at the deadline: a reader would take the log for complete |
| Segments that have not run the batch | Their steps are empty. If the last piece overflows there, it is split again | Steps for all: their operations of both phases would alternate within one time, where the verifier cannot cut |
| Operations that the shards have executed | A shard keeps the operations of uncommitted batches, and answers a piece that repeats their start from the stored results | A digest, which cannot check a part |
| A piece with other operations | The partition halts | Executing them, which counts the first ones twice |
| Several functions with up to 96 MiB each | The same split | Equal shares of 216 MiB, which was built. A chain of three then dropped packets that 0.2.0 forwards (`event_flood_test`) |
| The whole design | | Staging one result in many entries. Execution is unchanged, but collectors, disks and standbys would each need parts, and the limit would only be higher |

## Evidence

With a limit of a few kilobytes, the simulator splits ordinary batches of the built-in functions under random faults, and the verifier compares each run with one process.

Of 600 such seeds, 120 each from 24, 324, 424, 524 and 624 million, 599 passed; the last two ranges have power cuts. Seed 324000024 did not converge within 30 s, with a batch in 3,866 pieces.
The time limits of partial faults do not apply to these seeds, since each split loads the tables: 18 of the first 450 seeds had missed them.

The first version made up to 100 pieces for any overflow, and committed two at a time. With that limit it fell behind the traffic for good in 2 of 150 seeds. The number of cuts now follows the size.

## What still halts

- One record or one timer whose result exceeds 240 MiB, and timers that have exactly the time of a progress record.
- A batch in which a function had also dropped packets for their size, if the pieces then issue other operations.
- A handler that makes another row due at once, in a step, if the other order changes its operations. Without operations the verifier reports that order.
- Any such batch before `upgrade --finalize`.

Each split runs the batch once more and loads the partition's tables. Its records stay in the log until that is compacted.
