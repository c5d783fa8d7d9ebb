# Recovery epochs

## The problem

A batch's result is a pure function of the logs only while the logs survive. Simulator seed 197887, at
commit 39c7da5, showed what happens when a shard's log does not: after `recover`, a partition that had
lost nothing halted for good with "function is not deterministic".

1. Instance A had the lost shard's results for the process phase of batch 268, which was not committed.
2. The partition switched to instance B. The recovered shard executed the same operations again, and
   gave B other results.
3. A and B derived different complete-phase operations, and the shard answered the second with
   `kMismatch`. By batch 293 the shard held B's operations, so A could not pass either.

One seed in 300,000 found it, because the simulator destroyed a majority only in a healed cluster,
where little is uncommitted, and because it turned off the comparison of results afterwards.

By the same reasoning, a cache could differ from the stored state without any mismatch: the leader
commits A's results, and B keeps what it computed itself. No seed had shown that, and none could,
because nothing looked at the caches.

## Making it fail first

I added a check that compares each warm cache with the leader's tables, row by row, and two scripted
scenarios. The one for the halt failed at once. The one for the cache passed, which was wrong: with a
live clock, B's next tick expired rows, and its delta overwrote the words that differed. So the stored
state silently became B's, while the released packets were A's. With a capture clock, where no tick
follows, it failed with "the cache of partition 0 on instance:1 differs from the stored state at batch
30". The check therefore runs every 5 ms after a loss, and not only at the end.

## Options

| Option | Judgment |
| --- | --- |
| Accept a mismatch on a recovered shard | Passes the seed, and turns the halt into the silent difference. It also misses the shards of later functions, whose input differs too |
| The controller raises an epoch in every partition, and then restarts the shard | The earlier sketch. The shard would wait for a partition without a leader, or for one that is lost too, and the order of the two steps would have to survive the controller. An old majority that was only cut off could still answer in the new epoch |
| Each reply names the shard's generation, and the partition logs the one that it uses | Chosen |

With the last one, an instance takes a reply only from the generation that its partition has logged. A
later generation makes it tell the leader, which stops proposing commits, logs the generation, and
starts again from the checkpoint with a new dispatcher. The count of those entries is the epoch. It is
in every message, so instances discard their caches and the leader ignores older results. The controller
takes no part, and a leader that dies halfway is no special case: the unanswered request is sent again,
and gets the same reply.

Standbys that never ran ahead could keep their caches. I discard them too, because one rule is easier
to trust, and a reload of a partition is short against the outage that precedes a `recover`.

## Keeping the other shards exact

My first plan reset a shard's marks and results in each new epoch, as the code did for a new
generation of a partition. But while one shard is lost, the functions before it run ahead by a whole
window, and all those operations would have counted twice, on shards that lost nothing. For the scan
detector that means failures that never happened.

A shard therefore keeps the results of earlier epochs until the checkpoint passes them. The same
operations for the same batch get the same results; only different ones execute. This also removed the
flag that had relaxed the gap check for the whole life of a recovered shard: now only the first request
of an epoch may set the mark.

## Also found

The halted scenario logged a million shard entries in 30 simulated seconds. Each request after the
mismatch got `kGap`, and each `kGap` caused a resend at once. A mismatch now ends that round of resends.

## Result

The simulator compares results within each epoch instead of not at all, withholds commits across half
of the losses, and kills controllers and instances during the recovery. With the share of such runs
raised from 5% to all, seeds 1 to 3,000 passed.
