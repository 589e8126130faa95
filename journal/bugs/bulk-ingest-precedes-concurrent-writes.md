# A bulk ingest precedes writes that commit before it

Open. Found by an independent model tester, with no fault.

An ingest or `load` above 64 MiB waits for the pool. Meanwhile a client inserts one of its keys, and a query sees that row and none of the ingest. The ingest then commits, and the inserted row stays: 44 of 61 such keys in one run. The query has put the insert first, so one commit order requires the ingest's row. The control passed.

The rows take their sequences at the begin record, but become visible at the commit record. A statement that commits as of its snapshot may lose to a feed in this way. A blind write may not.

Options, both untried:

- Give the sorted files their sequence at the commit record, as an offset in their metadata. Merges and the visibility resolver would have to add it.
- Refuse the commit record after any blind write to the table. That is right, but a feed would starve every large load.
