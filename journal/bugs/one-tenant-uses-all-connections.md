# One tenant could use up a listener's connections for all

Found by the authors, who documented it as not provided.

**Symptom.** At `--max-connections`, every new connection was refused or closed, whoever held the others. Connections without
any token counted too.

**Cause.** The limit knew no callers, and the 32 waiting connections went to whoever came first.

**Fix.** A connection belongs to the first known token that it shows. At the limit, a new connection with a known token
replaces one without, or one of the caller with the most if that has at least two more. The oldest waiting connection is
closed instead of the newest. A fixed share was rejected, since it would lower the limit for a single tenant.

**Cost.** A tenant above its share loses connections, with their calls, when another needs them.

**Test.** `GrpcListenerTest.admitsAnotherCallerInPlaceOfAnonymousAndSurplusConnections`, which was not run on the unfixed
code.
