# A new tenant's `query list` shows the SQL of a deleted tenant of that name

**Found by:** an independent model tester (`v4_reads/reused_tenant_name_lists_former_statements`).

**How it showed:** A large statement of the deleted tenant was still waiting, and the successor saw its text and could cancel it.

**Cause:** Statements and fragments named their tenant only by name, and a deletion ended only fragments.

**Fix:** They have the tenant's id, which a tenant's selection must match. A statement checks its token wherever it checks for cancellation, so it also frees the memory and permits that are counted under the name.

**Cost:** One hash lookup for each check of cancellation.

**Test:** `RevocationTest.successorListsNoStatementOfDeletedTenant`.
