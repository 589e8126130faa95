# An interrupted `tenant delete` could not be completed

Found by an independent model tester of the operations area.

**Symptom.** After a crash during the command, a second run said that the tenant does not exist. Its statement records
stayed, and a new tenant's CREATE TABLE with the same request id succeeded without creating anything.

**Cause.** The tenant left the catalog first, and only the same call deleted its records, whose keys had only the tenant's
name.

**Fix.** The entry stays, marked `is_deleting` and without a token, until tables and records are gone. A new tenant has a
random `tenant_id`, which is part of its record keys, so it also ignores records that a paused node or release 0.2.0 left
behind. Tenants from earlier releases have id 0 and keep their keys. A delayed repeat of the deletion checks the catalog
between listing and deleting, so it cannot delete a successor's records.

**Cost.** One more catalog update, and up to eight reads of the catalog, for each deletion.

**Test.** `TenantLifecycleTest.interruptedDeletionKeepsNameUntilItIsRepeated` and
`successorIgnoresRecordThatArrivesAfterDeletion`. With the fixes' checks taken out together, the second failed.
