# A rotated token's query reads rows that were written after the rotation

**Found by:** an independent model tester (`v4_reads/rotated_token_reads_later_rows`).

**How it showed:** A query that had waited for a permit failed with an error that quoted a value written 5 s after the rotation.

**Cause:** Owners refuse a query whose catalog version precedes the token's. The coordinator repeated it with its current version, without checking the caller's token.

**Fix:** Every query has a `QueryCaller`, whose token each attempt checks after it has taken its version.

**Cost:** One hash lookup for each attempt.

**Test:** `RevocationTest.secondAttemptReadsNoLaterRow`, and `EntryPointTest.refusesRotatedToken` for every entry point.
