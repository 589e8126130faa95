# ALTER TABLE changed another table whose name differs in a dotless i

Found by an independent model tester of the DML area.

**Symptom.** With tables `sira` and `sıra`, `ALTER TABLE sıra DROP COLUMN amount` dropped the column of `sira`. `UPDATE ... SET
sınır = 99` overwrote the column `sinir`, and `CREATE TABLE IF NOT EXISTS sıra` created nothing.

**Cause.** Uniqueness and the catalog's index used `toLowerCase(ROOT)`. Most other lookups used `equalsIgnoreCase` or
`String.CASE_INSENSITIVE_ORDER`, under which i, ı and İ (also σ and ς) are equal, and took the first match.

**Fix.** `Identifiers` is the one comparison of names, in the binder, the catalog, ingest, the Java client and `load`. It is
the function under which stored catalogs are unique, so nothing stored changes.

**Cost.** A statement that spelled a column `sinir` as `sınır` or `SİNİR` now fails with an unknown name. Speed was not measured.

**Test.** `NameResolutionTest`. It fails if `isSameName` uses `equalsIgnoreCase`.
