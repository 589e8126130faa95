# `load` reported success and stored nothing for a file that was edited back

**Found by:** an independent model tester (`v4_clients/load_skips_reverted_file`).

**How it showed:** Three runs with one `--producer-id` had the quantities 5, 0 and 5. The third printed `Loaded 2 rows`, and the quantity stayed 0.

**Cause:** The request id depended only on the flag and the content, and `load` could not tell a repeat from a commit.

**Fix:** The batch number is a generation, which rises when the same paths have other rows than in their last run. A rerun looks its rows up first, and says that it has stored nothing. See [the identity of a load](../load-identity.md).

**Cost:** A rerun whose id has expired sends its rows twice.

**Test:** `LoadRerunTest.loadsFileThatWasEditedBack` and `skipsEachOfSeveralFilesWithOneProducerId`.
