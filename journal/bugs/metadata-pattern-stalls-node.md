# A long pattern in GetTables stalled other tenants

**Found by:** an independent model tester.

**How it showed:** 24 concurrent `GetTables` calls with patterns of 16 MB stalled another tenant for up to 13 s.

**Cause:** Only the size of a gRPC message limited a pattern, and it was compiled anew for each table, into millions of unreserved arrays.

**Fix:** The encoded arguments of every metadata command, of `GetLastBatchNumber` and of `SetSessionOptions` are limited to 8 KiB, which is checked
before they are parsed. One limit covers names, patterns and lists. A pattern is compiled once. Matching never backtracked.

**Cost:** A larger request fails with `INVALID_ARGUMENT`. A malformed pattern now also fails for a tenant without tables.

**Test:** `MetadataArgumentsTest`, whose nine refusals fail without the fix. On one node with 30 tables, the other tenant's slowest query during
those calls took 2.3 s before the fix and 0.03 s after it, in one run each.
