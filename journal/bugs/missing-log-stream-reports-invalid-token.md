# A wholly missing log stream was reported as invalid tokens and missing tables

**Found by** an independent model tester (`v4_operations/missing_log_stream_reports_invalid_token`).

**Symptom.** With every object of a stream deleted, the nodes started an empty one. A valid token was "not valid", and the tenant and its tables "did not exist". Nothing suggested a restore.

**Cause.** A snapshot skipped a tenant that its stream lacks, because a replica may lag. The check for a lost log was per shard, and no request reaches a shard without a token.

**Fix.** `CatalogMismatches` compares the two after a read of the leader's catalog. A tenant whose entry said "logged" before that read, and that the stream neither has nor has deleted, gives `CORRUPT_DATA` with the stream's prefix. A token does not name its tenant, so every unknown token gets that error until the tenant is restored or deleted.

**Cost.** One map lookup for each confirmed read of a tenant's catalog, and one for each tenant when a token is unknown.

**Test.** `DamagedLogTest.namesMissingStreamForTokenAndAdminCalls`, and `replacesTenantWhoseStreamCannotBeRecovered` for the way out.
