# An applied UPDATE was answered with RETRY_LATER

Found by an independent model tester of the DML area. With its tenant near its memory share, `UPDATE counters SET n = n + 1`
was sent as a query and without a request id. 168 statements that were answered with `RETRY_LATER` had been applied, so a client
that followed the manual applied them twice.

**Cause.** The row count was returned by planning and running `SELECT CAST(? AS BIGINT)`. That reserves memory and can be refused.

**Fix.** `FlightRequestHandler` encodes the one row itself. After `GetFlightInfo`, the ticket holds the count and no SQL. It has no cost.

The `DoGet` of that ticket is a call of its own, which a node can refuse before it has read the ticket. The first version of the test
showed that. While a token has unused tickets of updates, `RowCountTickets` turns such a refusal into `UNAVAILABLE`. The cost is that
the token's queries can get that code too, for up to 30 s, in place of `RETRY_LATER`.

**Test.** `RowCountResultTest`. One test fails without `RowCountTickets`, and the other if a query returns the count.
