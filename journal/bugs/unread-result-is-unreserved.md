# The batch of an unread result, and the schemas of GetTables, were not reserved

Found by the authors while they looked for the cause of an out-of-heap exit in `bench extremes`.

**Symptom.** No run isolated it. By the code, each result that its client does not read holds one batch, also after its query
has failed and released its memory. `GetTables` with schemas builds every schema of a tenant three times.

**Cause.** Neither had a reservation, and gRPC keeps a closed result until its client has read what precedes the status.

**Fix.** A result reserves its batch while it waits for the client, and drops it when it closes. `GetTables` reserves each schema.

**Cost.** A reservation for each result that has to wait; not measured.

**Test.** `LimitsTest.reservesBatchOfUnreadResultApartFromItsQuery`. The schemas have no test.
