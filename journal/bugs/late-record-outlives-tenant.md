# A paused node stored statement records of a deleted tenant

Found by an independent model tester.

**Symptom.** A node was paused during INSERTs with request ids, and resumed after `tenant delete` had returned. The bucket
then had 2 to 4 statement objects of the tenant, which only the expiry sweep would remove.

**Cause.** The deletion does not wait for a node without a lease. A lease check before each PUT cannot prevent this, because
the pause can follow the check.

**Fix.** Each incarnation passes the names and ids of its tenants to the next one in the process. In three passes after the
rejoin, `LateRecordEraser` deletes the objects of those that the current catalog no longer has. It reads the catalog again
between a listing and its DELETE. The prefix of tenant id 0 contains those of its successors, so it is deleted only while the
name is free. docs/operations.md lists the cases that remain for the expiry sweep.

**Cost.** Per pass, one catalog read, and for each deleted tenant 256 LIST requests and up to 8 catalog reads and DELETEs.
A node that keeps its lease sends no additional request.

**Test.** `TenantLifecycleTest.rejoinedNodeRemovesRecordThatItStoredAfterDeletion` timed out without the passes.
`LateRecordEraserTest` checks which objects stay.
