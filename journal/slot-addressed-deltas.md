# Deltas by slot, found by comparing words

## Problem

Each state change is applied four more times than it is computed: on three replicas and a standby.
The starting design measured a random update in a large table at 280 ns when dependent and 12 ns when
prefetched. A keyed delta needs two dependent misses (bucket, then row) and carries a 40-byte flow
key. At 6.25 Mpps and several rows per packet, that was the first cost to design away.

## Options

These were compared by reasoning before any code existed; only the chosen one was built.

| Option | Per changed row | Why not |
| --- | --- | --- |
| Key and whole value | 40 B key + value; hash lookup on each replica | Replicas need an index, which costs memory and rehash pauses on the store's loop |
| Slot and whole row | 4 B + 56 to 128 B | A byte counter changes 8 B of the row |
| **Slot and changed words** | 8 B + 8 B per word; one prefetchable miss | Chosen |

## Consequences

- A well-formed delta with slot 2^26 - 1 made every replica allocate all rows below it, and the wire
  fuzzer had to skip such input. Allocating only the touched page would not help snapshots, or the
  arrays that are indexed by slot. A bound by the delta's number of changes is wrong, because rows
  that a batch inserts and erases again are not listed. So the first row of a page is listed even
  then (8 bytes), and a receiver refuses a change that skips a page.
- Slots must be deterministic, or a standby that loaded a snapshot would allocate differently from
  the instance whose deltas it follows. A free list fails: its order is lost when a batch's changes
  are merged. "Lowest free slot" depends only on which slots are used.
- The runtime copies a row when it is first handed out in a batch and compares at the end. So the API
  has no "mark dirty" call to forget, and a function that rounds its deadlines writes nothing at all.
- The store has no schema. A snapshot is a vector of page references, and the same pages serve a new
  replica, a new standby and the `state` command.
- One trap appeared while writing it: the runtime's own table of operation counts had rows inserted
  in the order in which shards were first used *within a batch*, so its slots depended on batch
  boundaries and the verifier's digest would have differed. All its rows are now inserted together.

## Timers

Refreshing a deadline must cost nothing, so a heap entry is only a lower bound and is corrected when
it reaches the top. A plain lazy heap grows without bound when slots are reused with long and then
short deadlines, so the heap is indexed by slot. A standby corrects entries as it follows; otherwise
a takeover would start by correcting one entry per flow. A tree of minimums later replaced that heap
([table-memory-access.md](table-memory-access.md)).

## The rules as implemented at commit deb23283

A table is an array of fixed-size rows in copy-on-write pages. A new row takes the lowest free slot,
so every instance chooses the same one. The runtime compares each row that a batch touched with its
earlier content, and the delta lists the changed 8-byte words by slot.

A store replica therefore needs no keys, index or schema: it copies words into an array. Only
instances build the hash index and the timer queue. A snapshot is a list of references to pages, taken
without copying, and its receiver pulls it in parts of 256 KiB. While a snapshot is open, a changed row would copy its
page. So a partition's replica defers its deltas, which no packet waits for, and beyond a quarter of its size bounds the rate of the copies.
