# Admission of bulk commits

## Problem

The leader logged a [bulk commit](bulk-commits.md)'s records without asking the owners. An owner then had to apply them, whatever that
took: any amount of file metadata, copies of rows beyond the backlog bound, a flush into a full store, and a search of all delta keys.
Seven bug records show the results, from a table that stalls for 30 s to a node that exits at every start.
[commit-log.md](../docs/internals/commit-log.md#grants-of-a-commit-record) has the mechanism. The options were compared by reasoning; only the chosen ones were built.

## Where the write is judged

| Option | Result |
|---|---|
| When a shard's sort ends, with the result in its manifest | Rejected. Two loads could each hold the room in some shards. The feed's unflushed rows and the copies of winning versions are known only at the commit record |
| At the commit record, as a demand and a grant | Chosen. Small writes use that path, an owner judges all its shards at once, and the lifetime of a grant already survives lost messages and leaders |
| Apply the record without a flush | Rejected. The reopening would have to replay the log around the files' sequences, and the copies would still need space |

A grant names the shard's last entry, so it proves that nothing unflushed precedes the record. The leader holds back the shards' rows
only for progress: without that, a write every 10 ms ends every grant. It does not hold them for a silent owner, and lifts the delay
at each refusal, so a feed never waits for the pool.

The first design released the reservation when the record arrived, as for rows. A second commit would then have found the room free
while the first shard was between its release and its claim. The shard's backlog now stays counted until the claim.

## The size of metadata

A manifest had no page counts. An estimate from rows and the schema is several times too high for a table that has since got columns, and
would leave such shards unloaded after an upgrade. One from the size of the file's end includes the key index. The writer therefore states pages
and columns, and the first claim reads them from older footers.

## Rows that a late row would hide

| Option | Result |
|---|---|
| Delta files, admitted as rows | Rejected. 330 MB never fit a bound of 215 MB |
| Begin again, above the feed's sequences | Rejected. A feed that keeps sending late rows would starve the load |
| A second job of the pool | Rejected. The set changes with each feed row, so the feed would wait for the pool |
| Base files, written by the owner | Chosen. The rows are in key order, so nothing is merged, and the work still follows the rows written since the begin record |

## Delta rows that are older than the new files

| Option | Result |
|---|---|
| Defer the search, as for writes | Rejected. Only file rows can be unresolved. Every reader of in-memory rows, and clustering, would need that state too |
| Merge the deltas first | Rejected. A feed always leaves some, unless it waits for the pool |
| One pass over the index | Built, for every opening |
| Open the next table before the record | Built, on the prefetch for takeovers. Queries wait for neither the search nor the delta files |

## Cost

Queries wait less, and writes to the same shards wait more: 0.4.0 let them use up their credit while the owner applied the record.

Two nodes and one executor ran on a few CPUs of a machine that was busy with other work, so the differences of the maxima mean little. A table with 8 shards got five ingests of
80 MB, beside a feed of 200 random keys per write and a loop of lookups. Each version ran three times, alternately. The table has the median and the maximum over the 15 ingests, in seconds.

| Table | Version | Ingest | Longest write | Longest lookup |
|---|---|---|---|---|
| No version column | 0.4.0 | 1.1, 3.4 | 0.21, 0.24 | 0.40, 0.58 |
| | With grants | 2.0, 4.1 | 0.32, 1.28 | 0.18, 0.72 |
| Version column, feed of late rows | 0.4.0 | 2.2, 7.7 | 0.07, 0.51 | 0.64, 2.62 |
| | With grants | 1.6, 3.8 | 0.23, 0.74 | 0.15, 0.29 |

For a small write, the leader tests for each shard whether a commit record waits. That was not timed.

## Open

- A feed waited for the whole preparation. It [no longer does](bulk-overlap.md), and grants no longer name the last entry.
- A write that can never fit is refused only after its sort, and a client that retries `RESOURCE_EXHAUSTED` has it sorted again.
- A commit record that 0.4.0 logged and did not apply still needs its flush. On a full store its table waits for space, or for `DROP TABLE`.
