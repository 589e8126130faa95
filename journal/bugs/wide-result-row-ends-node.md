# One wide result row ended a node

**Found by** an independent model tester (`v4_postgres/wide_result_row_ends_node`).

**Symptom.** A row of 200 values of 1 MiB, read through the PostgreSQL port, ran a node with 1 GiB out of heap.

**Cause.** Each value became a UTF-16 string, and the whole message was built in a growing buffer, all unreserved. `COPY ... TO STDOUT` made more copies, and repeated a `NULL` string of any length. Flight SQL allocated one unreserved copy.

**Fix.** Text stays in its batch. A message above 64 KiB is measured first and then sent in chunks, up to 1 GiB. A connection that ends inside such a message gets no error message, which the client would read as the rest of a value. Flight SQL reserves its copy.

**Cost.** The values of a long row that are not text are formatted twice.

**Test.** `PostgresMemoryTest.sendsWideRowWithOneCopy`, `preservesValuesOfRowsThatSpanChunks` and `refusesLineOfLongNullStrings`, and `WideRowMemoryTest.reservesMessageOfLargeRow`.
