# The sweep could delete the record of a new statement

Found by a developer, by reading. The sweep read an expired record and then deleted its key. A statement that used the id or
the producer again in between lost its record, or its number for `GetLastBatchNumber`.

**Cause.** `ObjectStore` has no conditional DELETE.

**Fix.** The sweep first replaces the expired record conditionally by a marker. For five minutes a writer that finds the
marker answers `UNAVAILABLE`, and its repeat finds the key free.

That first fix left three ways to a DELETE after the key was written again: a retry by the store's client, a second sweep, and a sweep
that was paused beyond the deadline. A marker now gets one DELETE, without retries, and only in the first half of its time. Other sweeps
skip it until its deadline.

Only a conditional DELETE in every supported store could stop one that takes more than 2.5 minutes to arrive. The ledgers then still
drop a repeat.

**Cost.** One more PUT for each expired record. After a failed DELETE, the marker, which has no content of the statement, stays until the
next sweep of its partition.

**Test.** In `StatementStoreTest`: `sweepDeletesNothingThatWasAcknowledgedAfterItsRead`, `sweepSendsOneDeleteForEachMarker` and
`sweepThatIsPausedBeyondDeadlineKeepsNewRecord`. Each fails without its part of the fix.
