# The upgrade to 0.2.0 changed values that the changelog did not list

**Found by:** an independent model tester of the operations area.

**How it showed:** A `DOUBLE` cast to an integer, to a plain `DECIMAL` or to text, and `upper` of `ß`, gave other values than in 0.1.0.

**Cause:** The new planner's rules were documented in `docs/expressions.md`, but not as changes.

**Fix:** The changelog lists them. The values stay, because changing them back would break programs of 0.2.0.

**Cost:** None.

**Test:** The reproduction compares both releases with the changelog. `SelectTest.convertsValuesAsChangelogStates` and `assignmentRoundsDoubleHalfToEven` check the listed values.
