# An ingest of '007' was dropped as a repeat of '7'

**Found by:** an independent model tester (`v4_followups/ingest_of_other_text_counts_as_repeat`).

**How it showed:** A `BIGINT` column had been replaced by a `VARCHAR`. Ingests of `'7'` and then `'007'` with one request id were both acknowledged, and the row kept `'7'`.

**Cause:** The fingerprint is [computed in the earliest type](repeat-after-column-type-change.md) of each column that accepts the values, and that conversion is not injective.

**Fix:** The identity of such an ingest also has a hash of the current types, and one of the rows in them. If the index has the fingerprint under the same types, only the second hash decides. Looking up one fingerprint for each combination of former types was rejected: ten replaced columns give 1,024.

**Cost:** Two more index entries and lookups for an ingest into a replaced column. An ingest that is equal, in the former type, to one from before the replacement or the upgrade is still its repeat.

**Test:** `RetriesTest.ingestsThatAreEqualOnlyInFormerTypeAreTwoRequests`.
