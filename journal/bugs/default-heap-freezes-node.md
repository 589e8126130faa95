# A server with default settings froze for seconds while its heap grew

**Found by:** the promise check.

**How it showed:** Within two minutes of a start and without a fault, queries stalled for 2.7 to 8.0 s. Only nodes without a
pre-touched heap froze.

**Cause:** The default heap started small, and the manual only advised a fixed one.

**Fix:** Without a heap option, `bin/mergepool` gives a storage node or blob server a fixed, pre-touched heap. `DefaultHeap` sizes
it from the available memory, less the heaps that servers which are still starting have claimed in a locked file, and leaves an
eighth of the machine. The Helm chart's node now has the 10 GiB that the manual prescribes for the default row bound, in place of
9.

**Rejected:** Half of the machine, pre-touched: three nodes would need 150% of it. Pre-touching a size that the user has set with
`-Xmx` alone: machines that overcommit such limits would run out of memory.

**Cost:** A start waits for the heap to be touched. On a machine with more than 32 GiB, a node's default heap limit falls from
half of the memory to 16 GiB, and the limits that derive from it fall too. The freeze was not measured again.

**Test:** `DefaultHeapTest` covers the sizes.
