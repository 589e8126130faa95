# Binding 16M parameter rows to a prepared query ended a storage node

Found by an independent model tester of the isolation area.

**Symptom.** One DoPut of 2 MB of booleans ended the node with an OutOfMemoryError.

**Cause.** The rows were reserved, but not the handle's messages, which are about three times as large. The handle could
never have been sent back.

**Fix.** A bound query has at most 1,000,000 parameter values and 64 MiB, and its messages are reserved before they are
built.

**Cost.** A new limit, which does not apply to the rows of a prepared update.

**Test.** `RequestSizeTest.limitsParameterValuesOfBoundQuery`. It fails when the fix is disabled.
