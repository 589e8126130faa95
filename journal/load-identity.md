# The identity of a load

**Problem.** `load` could learn whether a request was a repeat only by storing it. So it [skipped a file that was edited back](bugs/load-skips-reverted-file.md) and reported it as loaded, and it had to guess the batches of [0.3.0](bugs/load-rerun-after-upgrade-revives-rows.md) and [0.2.0](bugs/load-repeats-rows-after-upgrade.md).

## Edits

| A new generation begins when the rows differ from the last run | Verdict |
|---|---|
| With this producer id | Rejected: the rerun of a job that loads two files with one id would load both again |
| **With this producer id and these paths** | Chosen. Standard input counts as one path |

The generation is recorded before the rows are sent and is their batch number, so an interrupted run selects the same one again. Generation 1 is the request id of 0.4.0. Known rows at new paths are a repeat, because the files may have been moved; the command then says that it has stored nothing.

## Knowing a repeat

| Option | Verdict |
|---|---|
| Trust the producer's last batch number | Rejected: it can outlive the request by any time, so a weekly job would store nothing |
| A flag in the ingest's response | Tells the truth, but only after a wrong guess is stored |
| Refuse every rerun of an earlier release's load | Rejected: a refusal of what worked, and for good, for the first reason |
| **An ingest that only looks up its rows** | Chosen |

The fingerprint is computed batch by batch, so one call with `find_repeat` checks up to 256 prefixes. 0.3.0 ended its batches at a boundary of the chunks of up to 512 rows, so that finds them whatever the table's columns were. One call for each candidate would have sent about 100 times as many rows.

**Wrong guess.** 0.2.0 was assumed to have the same chunks. Its chunks depended on the column count and on the length of the input text, which the staged rows no longer show. So the search also reports that a ledger has the batch number with other rows, and the load is refused then. For values that are not long, the column count alone gives them, so a [second search](bugs/load-repeats-rows-after-upgrade.md) now tries those.
