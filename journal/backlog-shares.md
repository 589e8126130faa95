# One rule for backlog shares

## Problem

A tenant may hold 16 times the free part of a limit. Three things took the free part to zero or below, and then every tenant was refused: a takeover, an oversized write,
and tenants that fill their shares one after the other (941,176, 55,363, 3,256, 191 and 11 rows of a million). The rule was written twice, for the admission limit and for each successor's.

## Options

Unless a row says otherwise, only the chosen ones were built. The figures are computed.

| Option | Outcome |
|---|---|
| Only a minimum share | It must be small enough for hundreds of tenants. A tenant that had 2.9% of the limit before a takeover would have 0.01% after it |
| Inherited rows count only against their tenant | A restart inherits everything, so a lone node would then admit 188% of its bound |
| Other tenants count only up to the writer's own amount | Needs no state, but a second tenant fills 48.5% beside 94.1%, without any fault |
| Cap the largest tenants whenever the limit is exceeded | Flushes add files and measurements add bytes without admission. Each crossing would free another 5.9%, without end |
| **Cap them only at a takeover or an oversized write, and raise the cap as they drain** | Chosen. One number for each limit and unit, and the former 94.1% is its case of one tenant |
| **A minimum share of 1/8,192, with 1/4,096 left for it** | Chosen |
| The same with 1/512 left, enough for 16 tenants | Built first. It cut what is left beside twelve tenants from 0.5% to 0.3%, at the cost of the smallest ones |

The same class also applies to the whole bound. Otherwise the space that the cap leaves could take a node past it, after a takeover of two nearly full nodes.

## Limits

- More than two tenants that arrive at a full node exceed the limit by their minimum shares, 0.012% each.
- A restart of a node that is already above its bound lowers the cap again, which frees up to 5.9% for the smaller tenants.
