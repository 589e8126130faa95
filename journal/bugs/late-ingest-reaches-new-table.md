# The abandoned attempt of an acknowledged ingest reached a later table

**Found by:** an independent model tester (`late_ingest_reaches_new_table`).

**How it showed:** A `BatchWriter` wrote to `staging`, with 1.5 s of latency to one of three nodes. The application then renamed the table and created a new `staging`, which received a batch of the old one, in 6 of 6 rounds.

**Cause:** The client repeated the batch through another node. The first attempt arrived after the swap and before its cancellation. An ingest's id belongs to its table, so it was new there.

**Fix:** After an unknown outcome, the client sends the header `ends_earlier_attempts`. Before such an ingest is acknowledged, its node logs the record of a final error, which ends all attempts with a lower number under that table name.

| Rejected option, on paper | Why not |
|---|---|
| Ids that belong to the table's name | A job that recreates its table and sends the same batches would store nothing |
| That record for every ingest | Doubles the index entries of a sale |
| The table's id in the request | The client would have to read it first, and again after every swap |

**Cost:** One more write to the log for such a repeat, which uses a call instead of a stream. Other clients must send the header themselves.

**Test:** `LateAttemptTest.acknowledgedIngestEndsEarlierAttemptForLaterTable` and `MergepoolClientTest.ingestEndsEarlierAttemptsOnlyAfterUnknownOutcome`.
