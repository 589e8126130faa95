# A Flight SQL client showed one column's values under another's name during ALTER TABLE

Found by an independent model tester of the connectors, as `jdbc_returns_other_column_during_alter`. This is the server's
part, for clients other than Mergepool's driver.

**Symptom.** With `SELECT *` and a concurrent `DROP COLUMN`, about one result for each drop had the old labels and the new values.

**Cause.** `GetFlightInfo` announces the schema of one plan, and `DoGet` plans again. Arrow's JDBC driver takes its labels from
the first and its values from the second.

**Fix.** The ticket holds a hash of the announced names, and `DoGet` fails before its first row if its plan has others. Types
were left out, because a decimal's precision may differ between the two plans; [announced-column-changes-its-type.md](announced-column-changes-its-type.md) added them without it. A client that reads the schema from the stream
can say so in a header, and gets no error.

**Cost.** Such a query now fails with `NOT_FOUND` and must be run again.

**Test.** `AnnouncedColumnsTest`. It was not run on the unfixed code.
