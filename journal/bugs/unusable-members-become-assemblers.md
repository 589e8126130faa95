# Isolated nodes, and nodes with a slow link, became assemblers

**Found by:** an independent model tester of large groups, with `check_isolated_assemblers.py`.

**How it showed:** In a split of twelve nodes, the leader listed two isolated ones, and writes of the larger side took over 2 s. By reading, a node with a slow link to the store could be listed again each minute, and stall writes for 3 s.

**Cause:** The candidates were the nodes with a lease, the promptest first. A node that gets no work is prompt, and its exclusion was forgotten after a minute.

**Fix:** The leader lists no member that the catalog names as isolated. For an hour after its exclusion, a member is used only if too few others are left.

**Cost:** A member that was excluded by chance is passed over for an hour, even for one that is short of CPU time.

**Test:** `AssemblerCandidatesTest`.
