# The new `tenant create` and `rotate-token` printed an invalid token for a group of release 0.2.0

Found by an independent model tester of the fixes. The fix in rotated-token-is-replaced-by-earlier-attempt.md caused it,
and no release had it.

**Symptom.** During an upgrade, the commands exited 0 and printed a token that the node refused. A rotation also revoked the
previous token.

**Cause.** The command generates the token and sends its hash. A node of 0.2.0 ignores that field and returns a token of its
own, which the command discarded.

**Fix.** In releases 0.3.0 and 0.4.0, `TenantChanges` returned the response's token if it had one. The upgrade steps now put the command after the nodes, so
[that code and its test are deleted](../code-for-earlier-releases.md).

**Cost.** None.

**Test.** `TenantChangesTest`, until then. It was not run on the unfixed code; the tester's script fails there.
