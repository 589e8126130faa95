# An abandoned attempt could apply after a final error

Found by reading the manual, which listed it under what is not promised. A client gave up on an attempt, repeated it, and got
an error that means "changed nothing". If a node started the first attempt only then, and the cause of the error had ended,
it succeeded.

**Cause.** The late attempt has the same bytes as a request that the client sends again on purpose. Its cancellation follows
it on the connection, but a node that resumes can apply the request before it reads that. A definition also has a record that
every attempt applies, and one attempt could still be waiting for the catalog when another was refused.

**Fix.** There are three parts. (1) A statement's record keeps the highest `attempt_number` that has received a final error;
the Java client sends its clock. (2) Without that header, an attempt that would replace an abort first sends its client an
HTTP/2 PING, whose acknowledgement follows any earlier cancellation. An ingest has no record, but only a change of the
catalog ends the cause of its final errors, so an ingest with a request id needs one such PING for each connection and
version of the catalog. (3) Before a refusal by the catalog is reported, or ignored for `IF [NOT] EXISTS`, the definition's
id is fenced in the catalog. A tenant keeps [its last 64](evicted-fence-admits-definition.md).

**Outside the promise.** An attempt whose call is still open, or whose cancellation is held by a proxy that answers PINGs itself, is exactly
a request that is sent again. The node would have to refuse both for a day. 0.2.0 evaluates such a request anew, and its
programs rely on that when they create a missing table and send the same batch again. A client that keeps the call open also
receives its result. Ordering attempts by their arrival does not help, since a paused node or a proxy delivers the first one last. Only
the client knows the order, and `attempt_number` states it.

**Cost.** One round trip to the client in the cases of (2), and one update of the catalog in those of (3). A request that is
sent again from a machine with an earlier clock gets the old error until that clock has passed the other.

**Test.** `AbandonedAttemptTest`, which was not run without the fix, and `LateAttemptTest`, whose six cases fail without it.

The leader now [orders final errors with commits](../deduplication-index.md#final-errors), which replaced all three parts.
