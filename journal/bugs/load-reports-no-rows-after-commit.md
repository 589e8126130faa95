# `load` reported "No rows were loaded" for a committed load

**Found by:** an independent model tester (`v4_followups/load_reports_no_rows_after_commit`).

**How it showed:** A load was refused for backpressure. Its next attempt committed and lost the response, and then the token was rotated.

**Cause:** `BackpressureRetries` began another round of attempts after the unknown outcome, and reported that round's final error.

**Fix:** It remembers an unknown outcome across rounds, and reports every later error as `UNAVAILABLE`.

**Cost:** None.

**Test:** `BackpressureRetriesTest.finalErrorAfterUnknownOutcomeOfEarlierRoundIsUnavailable`.
