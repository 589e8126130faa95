# A merge whose upload took over 60 s was fenced at every attempt

**Found by** an independent model tester (`v4_pool/slow_upload_fails_merge`).

**Symptom.** At 400 KB/s for each upload, a merge of 38 MB never installed.

**Cause.** Only merged rows and completed requests were progress.

**Fix.** A store request in flight is progress. The store's client already fails one that transfers nothing for 4 s, so no byte count is needed, and a request that waits behind another tenant's is covered too.

**Cost.** None measured.

**Test.** `AttemptTest.countsTransferInFlightAsProgress`.
