# Each delta of an Arrow dictionary copied the whole dictionary

**Found by:** a model developer, by reading.

**How it showed:** An ingest with a dictionary of 8 MB and 1,991 deltas of one entry took 7.9 s of a node's CPU time.

**Cause:** A delta was concatenated with the earlier entries into new arrays. Each dictionary message also searched all fields and summed the
sizes of all dictionaries.

**Fix:** Deltas are appended to arrays that grow geometrically. A map and a running total replace the search and the sum. That ingest now takes
1.0 s (one run each).

**Cost:** A dictionary that has had a delta reserves twice its size, for the spare capacity, and four times while a delta is decoded.

**Test:** `DictionaryDeltaTest.deltaDoesNotCopyEarlierEntries` counts allocated bytes, and fails without the fix.
