# Three hung large writes blocked a blob server's short ones

**Found by:** an independent model review of changed tests. It was never released.

**How it showed:** 8347bd35 had deleted `BodyStoreTest.completesShortWriteWhileLongOnesBlockAllTheirThreads`. No real disk has shown it.

**Cause:** That commit replaced the separate threads for bodies up to 8 MiB by one ranked queue with three threads. A rank does not help while all three hang.

**Fix:** One more thread takes each chunk of such a body that has waited for 1 s.

**Rejected:** A thread that small bodies may always use. It would lengthen the disk's queue before each log slot, which [that commit shortened](../disk-priorities.md).

**Cost:** A timer for each chunk of a small body. Its effect on the sale was not measured.

**Test:** The deleted test, unchanged. It times out without the fix.
