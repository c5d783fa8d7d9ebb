# Binding tables by name

## Problem

Deltas, snapshots and saved pages name a table by its index, and that index was the order of the declarations. So a new table had to
be declared last, 29 members were `std::optional` only to be constructed late, and three dead tables had to stay. The redesigns of the
NAT, the scan detector, the limiter and the IDS all had to remove tables.

## Options

| Option | Result |
| --- | --- |
| The index is the rank of the name | Needs no plumbing, but a table that a rolling upgrade adds renumbers the others while both builds run |
| Renumber only at a restore | A rolling upgrade would still have to declare its table last |
| The table list in each function's configuration | It reaches every executor, but a change of that configuration means "another function", and erases its shards |
| The cluster's `table_layouts` fix the indexes | Taken. That list already existed, and the controller already extended it before a new build could load |

`bind_tables` wraps a function's factory, so that the cluster's tables are reserved in order before its declarations. Instances, store
nodes, `state` and the verifier use it; a replay's record stores the layouts. A restore renumbers the pages to the order of the program.

## Details

- A table's identity is its name, phase and sizes. The two halves of a `FlowKeyTable` therefore keep their one name, and format 2 opens unchanged.
- Retiring is a list in `FunctionType`, not a call on `TableSetup`: only a restore needs it. A running cluster refuses a build that lacks a
  table, because a rollback would find that table's rows stale.
- A name that is both retired and declared drops rows only during a migration. Otherwise a forgotten entry would silently discard the
  table at its next change of size.
- A bound chain describes the reserved tables too, so the check of `restart` would have accepted a build without them. It loads an unbound chain.

`RowsKeepTheirTablesThroughRandomUpgradesAndRestores` compares random orders, additions and retirements with a map from name to row.
