# A bulk ingest precedes writes that commit before it

Fixed. Found by an independent model tester, with no fault.

An ingest or `load` above 64 MiB waits for the pool. Meanwhile a client inserted one of its keys, and a query saw that row and none of the ingest. The ingest then committed, and the inserted row stayed: 44 of 61 such keys in one run. The query had put the insert first, so one commit order requires the ingest's row.

The rows took their sequences at the begin record, but became visible at the commit record. A statement that commits as of its snapshot may lose to a feed in this way. A blind write may not. The scripted simulation asserted the wrong order, and the random one sent no blind bulk commit.

| Option | Result |
|---|---|
| An offset in the sorted files' metadata gives them the sequences at the commit record | Chosen without a version column. Its cost does not depend on the feed |
| Write the sorted rows again whose keys were written meanwhile | Chosen with a version column, where it already served higher versions and now also serves equal ones. The shard waits for a lookup of each such key |
| Refuse the commit record after any blind write to the table | Rejected. A feed would starve every large load |

Tests: `BulkCommitTest`, and the statement scenarios of the simulation.
