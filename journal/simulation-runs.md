# The simulation's long runs for 0.5.0

All figures are simulated. About a tenth of the seeds of each run were negative ones, which have frequent bulk commits. The runs were stopped early when the code changed, and **none reached 100,000 seeds without a failure.**

| Commit | Seeds | Failing seed | Cause |
|---|---|---|---|
| b8cd3657 | 72,500 | 328225 | [Dropped rows returned during a handover](bugs/handover-revives-dropped-rows.md). Fixed |
| | | 348259, 301918 | A replaced prefetch read deleted files. Fixed in 8cfc10a5 |
| | | 353463, 304185 | [A negative clock stopped the log's trimming](bugs/negative-clock-stops-trimming.md). Fixed |
| 3d98a03c | 46,000 | 613927 | [An error of the check](bugs/simulation-compacts-beside-reservation.md). Fixed |
| ab73f78f | 22,000 | -807940 | [An error of the check](bugs/simulation-credits-install-to-former-owner.md). Fixed |
| 4c405ee6 | 46,000 | 1042152 | **Open** |

Seed 1042152 repeats. Two objects of the request index that the leader of term 3 had written, and their copies, still exist two minutes after the last merge. Later leaders never deleted them. The cause is not diagnosed.

At 4c405ee6, `--seed-count 10000 --check-rules` detected the removal of each of the 65 rules that have no test of their own.
