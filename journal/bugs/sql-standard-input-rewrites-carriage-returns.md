# `sql` rewrote line ends inside literals on standard input

**Found by:** an independent model tester of the clients area.

**How it showed:** The keys `'a\r\nb'`, `'a\rb'` and `'a\nb'` became one row, with exit 0. A byte order mark was a syntax error, and a nested comment could hide a statement.

**Cause:** The input was split with `BufferedReader.lines()` and joined with LF. The splitter also did not nest comments, unlike the server.

**Fix:** `StatementSplitter` takes one character at a time and follows the server's tokenizer. Quoted text is kept as it is. An unclosed comment or quote is sent, so that the server refuses it.

**Cost:** None known.

**Test:** `StatementSplitterTest` and `UserCommandsTest.keepsLineEndsInLiteralsOnStandardInput`. The second fails without the fix.
