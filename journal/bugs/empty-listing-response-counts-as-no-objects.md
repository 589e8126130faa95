# A listing with status 200 and an empty body counted as "no objects"

**Found by** an independent model tester (`v4_store/empty_listing_response_counts_as_no_objects`).

**Symptom.** Behind a proxy that emptied one response, `pool usage` printed only its header and succeeded. Every listing could end so: a new leader once missed stored slots, and by reading, a sweep could have missed a draining node's lease and its pins.

**Cause.** The SDK parses an empty body as a page without fields, and the absent `IsTruncated` counted as false. Amazon documents that a listing with status 200 "can contain valid or invalid XML".

**Fix.** A page without `IsTruncated`, or a truncated one without a token, is a transient failure of that server. All listings pass through `S3Bucket.list`.

**Cost.** None.

**Test.** `S3ObjectStoreTest.repeatsListingAfterIncompletePage`.
