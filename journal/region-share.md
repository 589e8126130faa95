# One fair share for a tenant of several groups

## Problem

The scheduler keyed a tenant by its name and its group. With real merges, a tenant in three groups got 3.00 times the
slot time of a tenant in one, although the promise is a share for each tenant. The group had entered the key to fix
another bug: each group's catalog has its own policy, and one group's pause had stopped a namesake in another.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Which groups belong together? | Those with the same bucket name and the same random object in it | The name alone: every blob service calls its bucket `mergepool`. The endpoints: two groups may list them differently, and would silently get two shares |
| Whose weight? | The highest among the groups with demand | The sum, which is the bug again. The latest change: the versions of two catalogs are not comparable. The lowest, by which a new group's default would undo an operator's setting |
| Pause and slot limit? | Per group, as before | Region-wide: a pause for one group's maintenance would push the others to their backlog bound |
| Structure | A `Tenant` with the share and lag, over a `GroupQueue` for each group | Dividing the weight among the groups: a share that one group leaves unused would go to other tenants, not to the tenant's own groups |

One queue limit over a paused group is a trap. Its jobs never leave and become the most urgent, so by the old rule of
refusing the least urgent job they would displace all others. At the limit, the longest queue therefore gives way.

Within a tenant, the most urgent job of any group goes first. Groups have no shares of their own, just as nodes have none.
