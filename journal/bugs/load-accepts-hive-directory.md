# `load` replaced a Hive-style directory's column by NULL

**Found by:** an independent model tester (`v4_clients/load_accepts_hive_directory`).

**How it showed:** `load export/order_date=2026-11-25`, and `load export` above `OrderDate=2026-11-25`, exited 0 and stored NULL dates.

**Cause:** Only the directories below an argument were checked, and by exact name.

**Fix:** Names match as headers do. A file is also refused if any directory above it names a column that the file lacks.

**Test:** `LoadFilesTest.refusesFileThatLacksColumnOfDirectoryAboveIt`.
