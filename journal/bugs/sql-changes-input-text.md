# `sql` changed the text of an argument or a typed line

**Found by:** an independent model tester.

**How it showed:** An `INSERT` of `'café'` in a Latin-1 argument stored U+FFFD for the last letter. The shell dropped every typed tab, also inside a literal.

**Cause:** The JVM replaces invalid bytes before `main` runs. JLine binds the tab key to completion, and the shell has no completer.

**Fix:** If the statement contains U+FFFD, `sql` validates the bytes of `/proc/self/cmdline` before it connects. The shell binds the tab key to `self-insert`.

**Failed attempts:** None.

**Cost:** Without `/proc`, or if another argument is invalid, an intended U+FFFD is refused too; standard input accepts it.

**Test:** `SqlInputTest.refusesLatin1Argument` and `shellKeepsTypedTabs`. Both fail without the fix.

Another independent model tester found that the shell still stored U+FFFD for Latin-1 input. The shell now exits with an error at that character, so
that the later lines of a pasted statement do not run either. An intended U+FFFD needs an argument or standard input (`SqlInputTest.shellStopsAtInvalidUtf8`).
