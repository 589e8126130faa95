# With two processes of one name, node drain picked either

**Found by:** an independent model tester, by reading.

**How it showed:** Not run before the fix. The command could return while the other process owned shards, or joined in place of
the drained one.

**Cause:** It called the first process with that name in the list of leases.

**Fix:** It drains every process with the name.

**Cost:** None known.

**Test:** `DrainTest.drainsEveryProcessWithTheName`.
