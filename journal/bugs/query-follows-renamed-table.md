# A waiting query read its table or column under a name that it had lost

**Found by** an independent model tester.

**Symptom.** A statement waited for a permit while another client swapped `customers` for a copy and truncated the old table.
`DELETE FROM orders WHERE id NOT IN (SELECT id FROM customers)` then deleted every order, and a `SELECT` counted 0 rows. A swap of
columns had the same effect.

**Cause.** A plan binds its sources by table id and column index. Nothing checked their names when the snapshots were taken.

**Fix.** The coordinator checks the names of the scanned tables and columns at the start of each attempt, and sends its catalog version
with the plan. Each table's entry has the version of its last alteration. A node that finds a later one after taking its snapshots
makes the coordinator repeat the attempt. A lost name gives `NOT_FOUND`, upon which the statement is planned again.

One check on the coordinator after the first batch was rejected on paper: a rename would discard a long aggregation whose snapshots are valid.

**Cost.** One catalog lookup for each scan; not measured. Any alteration of a table restarts the queries that still wait for its snapshots. A query whose names
change again during its second plan fails with `NOT_FOUND`.

**Test.** `NameChangeTest.waitingQueryDoesNotFollowRename`. Both cases fail without the fix.
