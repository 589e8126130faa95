# One rule for backlog shares

## Problem

A tenant may hold 16 times the free part of a limit. Three things took the free part to zero or below, and then every tenant was refused: a takeover, an oversized write,
and tenants that fill their shares one after the other (941,176, 55,363, 3,256, 191 and 11 rows of a million). The rule was written twice, for the admission limit and for each successor's.

## Options

Only the chosen ones were built. The figures are computed.

| Option | Outcome |
|---|---|
| Only a minimum share | It must be small enough for hundreds of tenants. A tenant that had 2.9% of the limit before a takeover would have 0.01% after it |
| Inherited rows count only against their tenant | A restart inherits everything, so a lone node would then admit 188% of its bound |
| Other tenants count only up to the writer's own amount | Needs no state, but a second tenant fills 48.5% beside 94.1%, without any fault |
| Cap the largest tenants whenever the limit is exceeded | Flushes add files and measurements add bytes without admission. Each crossing would free another 5.9%, without end |
| **Cap them only at a takeover or an oversized write, and raise the cap as they drain** | Chosen. One number for each limit and unit, and the former 94.1% is its case of one tenant |
| **A minimum share of 1/8,192, with 1/512 left for it** | Chosen. 1/256 would reduce what a second tenant gets today |
| The same with 1/4,096 left (e780e676) | Built and reverted. It kept 0.5% instead of 0.3% for a tenant beside twelve full ones, but the fourth tenant of a lone node exceeded the bound |

The same class also applies to the whole bound. Otherwise the space that the cap leaves could take a node past it, after a takeover of two nearly full nodes.

## Limits

- More than 16 tenants that arrive at a full node exceed the admission limit by their minimum shares, 0.012% each. At the bound they are refused.
- A restart of a node that is already above its bound lowers the cap again, which frees up to 5.9% for the smaller tenants. So does a shard that leaves and returns with its rows while the cap is lowered.
