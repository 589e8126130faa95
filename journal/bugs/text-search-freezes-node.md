# One strpos froze a node for 30 s

**Found by:** an independent model tester of the isolation area.

**How it showed:** A term of 500,000 characters that almost matched everywhere stopped every thread of the node, and its lease lapsed.

**Cause:** `String.indexOf` is quadratic there, and its compiled form has no safepoint, so the next collection waited for it. `replace`,
`split_part` and `trim` were quadratic too.

**Fix:** `TextSearch` uses Knuth-Morris-Pratt for a term above 32 characters, and `trim` a set for more than 32 characters. The planner no
longer folds a LIKE of long constants, since planning has no timeout. The other tenant's longest gap in the reproduction is now 0.1 s.

**Cost:** A table of 4 bytes for each character of a long term.

**Test:** `TextFunctionsTest`.
