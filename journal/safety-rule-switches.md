# Safety rules as named switches

**Problem.** A check that cannot fail proves nothing, so each safety rule is removed once and a test must notice. In 0.3.0 a removal
was a text substitution in a copy of the source, 135 of them in two TOML files. A rename or a moved line broke its pattern, and the
commit log rewrites many of those files. Each scripted removal also needed a Maven build of its own.

| Option | Result |
|---|---|
| Keep the substitutions | No condition in the product, but every refactoring must repair patterns that the compiler does not see |
| Mutation testing | Not built. Its mutants are not the protocol's rules, and a rule that is enforced twice survives each single mutant |
| A set of rules in each component's configuration | Not built. Seeds with different removals could share a JVM, but static code needs a new parameter, and the product's configuration could turn a rule off |
| **An enum with one static field** | Chosen. A condition moves with its code. It costs one load and one comparison, which was not measured. A JVM removes one rule at a time |

`@DetectsRemoval` runs its test again without the rule, so ordinary test runs check the scripted rules. The 37 of them took 140 s
with the build, on 4 cores that also ran seeds. Detecting seeds are not recorded, because any change of timing moves them.

**Rules that seeds detect late.** With the commit log, seeds 0 to 149 detected 67 of the 81 removals that had no scripted test. The other
14 need a rare interleaving: before the commit log, `SWEEP_SKIPS_LIVE_ATTEMPTS` took 3,208 seeds, `PREFETCH_REQUIRES_SAME_COLUMNS` 2,134
and `SLOT_BEFORE_FENCE_IS_READ` 1,782. At about half a second for each seed, and with any change of timing moving them, such checks were
hardly ever run. Each of the 14 now has a scripted test. Five tests existed and only needed the annotation.

**Weaknesses.** Any failure counts as a detection, also an exception. Some substitutions had been alternative implementations,
and their one-condition forms are coarser: `NEW_LEADER_FENCES_LOG`, `OVERCOMMIT_FITS_IN_ROOM` and `MANIFEST_SWAP_IS_CONDITIONAL`.

## Tenant histories

The old reference judged one shard at a time, so it could not see half of a write. `TenantHistory` derives a precedence graph
from the rows that queries return. Statements and DDL can join as further operations with predecessors.

- The first run never ended. An owner that needed a shard's newer slots to answer a demand fetched again at once, even if the last
  fetch could not deliver them, so virtual time stood still. That is fixed, and 200,000 events at one instant now violate `PROGRESS`.
  A first fix skipped only the shards of the last fetch. Two shards then alternated, in 10 of 312 seeds.
- A wrong guess: leaked files looked like a bug of retained states. The simulated coordinator had not closed its reads on exit.
- A variant gives each attempt its own outcome, and expects a repeat to return the original's. It fails 30 of 30 seeds while owners
  drop the repeats, because the leader returns the repeat's own row count. Real repeats have equal counts, so clients cannot tell.
