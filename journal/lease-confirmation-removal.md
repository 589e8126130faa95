# The removal of a lease's wait was not detected

`check_safety_rules.py` did not detect the removal of "A lease confirms a catalog only after the changes that it refuses".

`LeaseConfirmationTest` holds a direct append of a stopping node at its slot's PUT, and expects a rename to wait. Log leaders were later
made to register direct appends too. The leader is the other node, which answers the rename's call, so the rename now waits for
the leader whatever the stopping node's lease says. The miss was not intermittent.

The rule is still needed: a leader's registration covers only a table's rename, and not a column's name, a retention setting or a
tenant's deletion. `CatalogBarrierTest` now checks the rule without threads or timers, and the removal names that class.
