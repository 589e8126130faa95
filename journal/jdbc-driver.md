# A JDBC driver that is exact or throws

Problem: ordinary programs on Arrow's driver 19.0.0 changed data silently. Its source shows why. `executeBatch` binds nothing for an
empty batch and sends the previous vectors. `commit` and `rollback` are stubs. Each parameter is cast to the type that the server
declared before it saw a value. Reading it turned up more: `setMaxRows` counts rows per Arrow batch, and dates pass through the JVM's zone.

| Way to send exact parameters | Verdict |
|---|---|
| Declare the widest types | Done for Arrow's driver, but no one type holds both every BIGINT and 0.9, and timestamps stay in milliseconds |
| Write the values into the SQL text | Needs a second tokenizer in the driver, and a batch becomes one statement per row. Not built |
| Run statements through our Java client | Would add retries and failover, but needs Java 25 and unshaded gRPC and Netty in the user's JVM. Not built |
| A header that makes every parameter a string with a type tag | Chosen: 50 lines on the server, and each row of a batch has its own types |

The driver is five dynamic proxies. Statements keep their own parameters and batch, and refuse any method that is not listed.

The first timeout interrupted the calling thread and nothing else. The test then hung for five minutes: the abandoned stream still
held the connection's only reader thread, so the next query never started. A timeout now also cancels the statement, and prepares it
again on next use, because Avatica's cancel flag is never cleared.

`getTimestamp` throws for a time that the JVM's zone skips, such as 02:30 on the day that summer time begins. Other drivers return 03:30.

A second reading against the JDBC specification found that Arrow's `ResultSetMetaData` calls every column NOT NULL and unsigned and has
no class names, and that `getTypeInfo` is empty; the driver now supplies them. Preparing binds NULL for each parameter, so
`current_date - ?` and a parameter in a `WITH` query failed before they had a value. An untyped NULL now stays untyped through
subqueries and `CASE`, and a subtraction is tried both ways.

For Arrow's driver, a parameter that is assigned to an `INT` is now announced as `float64`, which holds every `INT` and keeps a fraction.
No type does that for `BIGINT`.
