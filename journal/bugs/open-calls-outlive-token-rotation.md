# Calls opened with a rotated token still read, wrote and deleted rows

Found by an independent model tester of the cross-cutting area.

**Symptom.** Ten seconds after `tenant rotate-token`, an open query returned a row written after the rotation, an open ingest
was stored, and a prepared DELETE ran.

**Cause.** The token was checked only when the call began.

**Fix.** That of deleted-tenant-stream-reaches-successor.md: the credential holds the token's hash and not only the
tenant's identity.

**Cost.** A rotation ends the tenant's open calls. A statement of several parts stops between two; with a request id it can
be resumed under the new token.

**Test.** `TenantLifecycleTest.openIngestAndEvaluatedStatementEndWithTheirToken`. With the fixes' checks taken out together,
it failed.
