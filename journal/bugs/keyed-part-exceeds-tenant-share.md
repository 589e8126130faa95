# A keyed mutation's part exceeded the tenant's share on a heap of 256 MiB

Found by an independent model tester, in the change that [enlarged those parts](keyed-mutation-has-small-parts.md). No release had it.

**Symptom.** An `UPDATE` with a subquery on 100,000 rows with UUID keys, in one shard, got `RETRY_LATER` on every attempt.

**Cause.** Only a part's key count followed the query memory. The owner reserves 16 times the part's encoded size, which left too little for the changed rows.

**Fix.** The encoded size follows the query memory too. On a heap of 512 MiB a part of UUID keys has about its earlier size, because with 4 MiB six
of eight tenants' concurrent statements had not finished after 70 s.

**Cost.** Smaller parts below 320 MiB of query memory.

**Test.** `KeyedPartsTest.limitsEncodedBytesOnSmallNode`.
