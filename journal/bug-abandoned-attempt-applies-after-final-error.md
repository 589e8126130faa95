# An abandoned attempt could apply after a final error

Found by reading the manual, which listed it under what is not promised. A client gave up on an attempt, repeated it, and got
an error that means "changed nothing". If a node started the first attempt only then, it replaced the abort, and succeeded if
the data had changed.

**Cause.** The late attempt has the same bytes as a request that the client sends again on purpose, after it has removed the
error's cause.

**Fix.** A client may number its attempts in the header `attempt_number`. The record keeps the highest number that has
received a final error, and no attempt up to it is evaluated again. The Java client, and so `sql`, sends its clock in
microseconds, which also orders the attempts of successive processes. No attempt whose call is cancelled commits a record.

**Open.** A client without the header is protected only if the node has seen its cancellation. The node could only make every
abort final for a day, which would stop a program of 0.2.0 that sends a failed statement again. An ingest has no record, so a
late attempt can still succeed once its missing table or column exists. A definition that was committed before the catalog
refused a later attempt can still be accepted if the conflict ends before it reaches the catalog.

**Cost.** A request that is sent again from a machine with an earlier clock gets the old error until that clock has passed
the other.

**Test.** `AbandonedAttemptTest`, which was not run without the fix.
`UpdateExecutionTest.abandonedAttemptWithoutNumberStaysAborted` shows the first open case.
