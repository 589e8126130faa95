# One load stored `1.234` as 1234 and as 1.234

**Found by:** an independent model tester (`v4_clients/load_reads_equal_text_as_two_values`).

**How it showed:** Of two exports of one system, only the first had a value that showed the decimal comma. The second got the default.

**Cause:** The decimal mark and date order were inferred for each file alone.

**Fix:** A load is refused, with the flag's name, if one file rests on a default that another contradicts. Adopting the other file's rule would be a guess, since files may come from different systems. Files that each have evidence may still differ. The epoch unit has no default.

**Test:** `LoadFilesTest.refusesDefaultReadingThatAnotherFileContradicts`.
