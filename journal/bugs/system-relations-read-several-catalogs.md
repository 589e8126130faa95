# One query reads its system relations from different catalog versions

**Found by:** an independent model tester (`v4_reads/system_relations_read_several_catalogs`).

**How it showed:** During renames, a join of `information_schema.tables` and `columns` showed a table without columns in 35 of 739 answers. By reading, a join with a stored table had the names of its planning time and the rows of a later position.

**Cause:** Each use of a system relation read the leader's catalog again, and owners checked only the tables that a query scans.

**Fix:** A plan has one immutable catalog version. If it both lists the tables and scans one, its owners require the tenant's whole catalog to be unchanged at their snapshots, and otherwise it is planned again.

**Cost:** Such a join is planned twice. A query of system relations calls the leader once, instead of once for each relation.

**Test:** `SystemRelationSnapshotTest`.
