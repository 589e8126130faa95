# `mergepool sql` ran an UPDATE without its WHERE clause

**Found by:** an independent model tester (`v4_clients/sql_splits_script_after_escape_string`).

**How it showed:** After `E'O\'Brien'`, a semicolon in a comment ended the statement, and all rows were overwritten.

**Cause:** `StatementSplitter` had its own copy of the lexical rules, which missed the escape strings that the server's tokenizer had gained.

**Fix:** The splitter runs `SqlTokenizer` and has no rules of its own. The tokenizer returns a malformed or unclosed token on request, so the server still reports it. Catching its exceptions instead would have been quadratic, because each message counts the lines before it. A statement's text is as before, so repeats are still recognized. An unclosed quote ends the command after 16M characters.

**Test:** `StatementSplitterTest.readsEscapeStringsAsTheServerDoes`. Every script of that class is split at every part length.
