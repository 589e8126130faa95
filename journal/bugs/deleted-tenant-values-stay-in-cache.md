# A deleted tenant's values stayed in the cache file

**Found by:** an independent model tester of the operations area.

**How it showed:** 2,913 of 3,000 values were readable in a running node's `cache/blocks` 1,300 s after `tenant delete`.

**Cause:** A short block overwrote only the start of its slot, and erasure skips slots that are in use.

**Fix:** A short block is padded with zeros to the slot's size.

**Cost:** Up to 32 KiB more written for each cached file. Slots that 0.2.0 wrote keep their remainder until they are reused; delete the cache directory at the upgrade to remove them.

**Test:** `BlockCacheTest.overwritesWholeSlotWithShortBlock`.
