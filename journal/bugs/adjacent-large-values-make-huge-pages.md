# Adjacent large values among small rows made huge pages

**Found by:** an independent model tester of the merge area, as a lead from reading the code.

**How it showed:** In a unit test, 24 values of 1 MB under adjacent keys, among 30,000 small rows, became one page of 24 MB.
A scan reserves at most 4 MiB for a page of many rows, so concurrent scans of such pages hold memory that nothing has reserved.
No node was seen to exit for it.

**Cause:** A merge gave all pages of a window one row count, from the window's average row size.

**Fix:** If the inputs' metadata shows that a page could exceed 8 MiB, the merge first measures each row's strings, and ends a
page before that size. That metadata is a delta block's bound on string lengths, and the decoded sizes of a file's pages.

**Cost:** One more pass over the string columns of such windows; not measured. Other windows get the same pages as before.

**Left:** Stored files keep their pages until they are merged again. Many inputs that each have a few large values under the same
keys can still give one page of up to a window, about 16 MiB; the next merge divides it.

**Test:** `PageSizeTest`, whose two cases failed without the fix.
