# Following the advice of `sql` applied a statement twice

**Found by:** an independent model tester of the clients area.

**How it showed:** After a lost response, the `UPDATE` was repeated with the suggested request id, and a balance became 120 instead of 110.

**Cause:** The statement's text included the comments since the previous semicolon. The server recognizes a repeat by its text.

**Fix:** A statement runs from its first token to its last, with LF line ends outside quotes. The error names its line and asks for the exact text. It is also given if the stream fails after its first batch.

**Rejected:** Collapsing all white space, which would change the positions in syntax errors.

**Cost:** A script that 0.2.0 ran with comments or CRLF around its statements must not be resumed with its `--producer-id` after the upgrade.

**Test:** `UserCommandsTest.recognizesRepeatOfStatementWithoutItsComments` and `StatementSplitterTest`. The first fails without the fix.
