# A large write was refused just after the merge that made room for it

**Found by** `BulkAdmissionTest.waitsForMergeThatFreesMetadata`, when another change shifted its timing.

**Symptom.** A commit record that had waited for a merge to free file metadata failed with "the metadata of the tenant's files is at its limit".

**Cause.** A shard's metadata is measured every 250 ms. Between an install and the next measurement, the removed files still counted, but
no longer as something that a merge can free, so the refusal was final.

**Fix.** Metadata that is counted beyond the manifest's files is reclaimable.

**Test.** That test, whose repeated record falls into this interval.
