# One request of 61 KB without a token ended a storage node

Found by an independent model tester of the isolation area.

**Symptom.** A gzip-compressed GetFlightInfo of unknown fields was refused, but still inflated and parsed, and the node ran
out of heap. With a token it did the same.

**Cause.** The node requested a call's first messages before authentication, to save a change of threads. For authenticated
calls it reserved twice the message's size, while four bytes can become hundreds.

**Fix.** Only a handler requests messages. `RequestParser` discards unknown fields, and counts and reserves the known ones
before it parses, also in handles and tickets. By the code, gRPC also holds up to 1 MiB for each refused call whose client
does not read; `UnauthenticatedStreamLimiter` bounds that at 32 MiB for each listener of a node or scheduler. Status ports
accept 32 KiB of headers.

Not covered: a caller with a valid token can still make refused calls hold their windows.

**Cost.** A query changes threads once more, and each call hashes its token once more. The median of 5,000 `SELECT 1` from
Python was 1.06 ms before and 1.08 ms after, in one run each on a loaded machine.

**Test.** `RequestSizeTest.discardsUnknownFields` and `reservesAndLimitsFieldsOfTicket`, and
`GrpcListenerTest.boundsTheBytesOfCallsWithoutKnownToken`. Each fails when its part of the fix is disabled.
