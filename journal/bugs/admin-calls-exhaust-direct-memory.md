# A tenant took all direct memory through unfinished Compact calls

Found by an independent model tester of the isolation area.

**Symptom.** Twelve calls that each stopped one byte short of 48 MiB filled the node's direct memory, and another tenant's
ingest was refused for as long as they stayed open.

**Cause.** The admin service, four of whose methods take a tenant's token, had no `CallMemory`, so the bytes belonged to no
tenant.

**Fix.** A tenant's admin calls are reserved and parsed like its Flight calls. The operator's calls stay unreserved, so that
they work when the memory is full.

**Cost.** Not measured.

**Test.** `TenantCallMemoryTest`. It fails when the fix is disabled.
