# Version column

## Problem

A change-data feed that retries or runs in parallel delivers some changes late. By arrival order, a late change overwrites a
newer row or revives a deleted one.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Order rows by version everywhere | Rejected: visibility, installs, merges and the tombstone limit all rely on the sequence, and tables without versions would pay |
| Filter when the log is applied | Rejected: a shard that is claimed without being loaded, or whose table has failed, must flush its log without being able to look up a version |
| Filter on the owner before logging | Chosen. The log holds only accepted rows, so nothing after it knows about versions |

The price is that such a table has no direct appends, and that each round of writes waits for the previous one to be
visible. Its writes therefore stop during a takeover.

`UPDATE` cannot assign the version. A key's versions then never fall, so the filter needs no sequences and no visibility:
any stored copy with a higher version rejects a row, and a page whose maximum version is lower needs no search.

A tombstone wins a tie. `DELETE` copies the row's version, and a redelivery of that row must not revive it.

## Measurements

Three local nodes on a shared 32-core machine; 16 writers send 5,000 random keys a batch to a merged table of 3M rows and two
columns. Three alternating runs, in millions of rows a second:

| Table | Runs |
|---|---|
| No version column | 2.52, 2.40, 2.20 |
| Versions above all stored ones | 0.98, 1.29, 1.31 |
| Random versions, about half late | 0.92, 0.81, 0.94 |

1.9M shuffled changes of 200,000 keys, with three node kills and requested merges, matched a model. So did a late row for every
key after a full merge.

A round of writes is filtered together and admitted one by one. The independent check found that a write that was refused at
the backlog bound had already removed the rows of a later, smaller one, which was then acknowledged. The writes after a refused one
are now filtered again.
