# `load` skipped a file that was edited back, if it was then named by its directory

**Found by:** an independent model tester.

**How it showed:** After the loads of a file and of its edit, the load of its directory with the first content ended with "Stored nothing".

**Cause:** A list of paths without a record continued the last generation of its content.

**Fix:** A load has a record under its list of files as well as under its paths, and takes the higher generation.

**Test:** `LoadRerunTest.loadsFileThatWasEditedBackThroughItsDirectory`.
