# Where the rate limiter keeps its buckets

## One word per packet

Every changed word of a row is replicated. A bucket of tokens and a refill time changes two words
per packet. Storing only `rate × time − tokens`, as a 128-bit count of 10⁻⁹ bits, changes one, needs
no division, and changes nothing on a drop. The packet and byte counters share one word in the same
way. With 400,000 subscribers, trains of 1 to 8 packets and batches of 256, deltas are 9.6 B per
packet and the rows take 85 MB.

## Aggregate plans

A packet must take tokens from both of its buckets or from neither, and each decision depends on
the earlier ones of the other bucket. These options were compared on paper.

| Option | Result |
| --- | --- |
| Subscriber's bucket in the process phase, aggregate in the shard | A packet that the aggregate drops has already taken the subscriber's tokens |
| Subscriber's bucket in the complete phase | The aggregate is charged before that bucket has decided |
| Both in the shard | Exact, but a reload that ends the aggregate cannot read the tokens back |
| Both in the shard, and a lower bound in the partition | Chosen |

The partition charges its copy for every packet, down to zero. By induction the copy never has more
tokens than the shard's bucket, and it is equal if nothing was dropped. It seeds the shard's bucket
after a plan change, an expiry or a full table, and becomes the real bucket when the aggregate ends.
The cost is one more row write for those packets, and 91 B per operation.

## Reloads

A reload cannot visit every row. Applying the new limit at a subscriber's next packet would refill
at the old rate for too long, and miss a plan that came and went in between. So each reload stores
its address ranges and limits for two hours, and a row replays the reloads that it has missed.

## Time per packet

With the driver of `scan-attempts-across-phases.md`, on the same shared machine, the process phase
took 99 to 154 ns per packet. In the profile, 46% of the samples of the plan lookup were on one load
that spanned the narrower stores of the key's direction and padding. The direction is now a whole
word. The gain was below the noise: 101, 108 and 132 ns before; 99, 150 and 154 ns after. Most of the
remaining time is in table lookups and prefetches.
