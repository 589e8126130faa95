# An abandoned direct append could land after a rename of its table

Found by a developer, by reading. A node that was paused after it had checked a table's name, and had lost its lease, was not
awaited by a rename. Its batch could reach the log leader afterwards, and overwrite a row that was written under the new
name.

**Cause.** Owners compared the name, but a direct append does not pass through an owner, and had only the table's id.

**Fix.** A direct append has the name. The leader's node declines one under an old name, which its owner then refuses, and a
rename waits for those that the leader has accepted. An append to a leader on the sender's own node is already awaited while
that node has its lease.

**Cost.** One lookup in the catalog's copy, and one entry in a set, for each direct append from another node.

**Test.** `NameChangeTest.leaderDeclinesDirectAppendUnderOldName`. It fails without the fix.
