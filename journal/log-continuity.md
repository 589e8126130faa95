# Positions that identify their history

**Problem.** An owner's position was a slot number, and the leader skipped whatever lay below it or below the last reported flush. After a [rollback of the bucket under a paused owner](bugs/log-rollback-loses-later-writes.md), new writes got the same numbers again and were skipped. A [manifest that was rolled back with its version record](bugs/rolled-back-manifest-is-undetected.md) skipped trimmed rows. A review also noted that any future mistake in an owner's `needed_slot` would lose rows silently.

| Option | Result |
|---|---|
| Hold a silent owner's writes until its manifest is fenced | Every takeover would delay writes by seconds, for a fault that few will see |
| Compare the sections' row counts | Misses partition drops and bulk commits, and two histories of 20 single-row writes have equal counts |
| A hash chain over each shard's sections | The leader could not check a position before it accepts its `needed_slot`, unless it kept every hash |
| The term, as in Raft | A rollback repeats terms too |
| **An id for each segment, and a count of changes for each shard** | The id is one comparison with the stream's record, and catches another history. The count catches a gap in the same history |

A position of a lost history is harmless until the shard gets an entry below it, so only that is refused. A shard whose log was rolled back without such an entry still opens once the log has reached its position. Its first entry then carries the manifest's slot and count, from which the log continues. The first version lacked that, and the count refused such a shard for good.

An owner that is refused must not flush: its manifest would get the lost position. Without the flush it reloads, and has every write of the surviving history.

**Not built.** If the owner has flushed first, the shard stays failed. The leader could replay it from the end of the shared history, on top of the lost one. But statements and bulk commits in the log refer to sequence numbers of the other history.

**Limits.** A position whose segment is unknown shares no slot with the log as far as the leader can tell. After a rollback across a change of leader, a shard with any unflushed entry below that position therefore fails, although the entry may be in both histories. A shard of an earlier format version has no id or count until its first flush.

**Cost.** Counted, not measured: 2 to 4 bytes for each section and each shard of a checkpoint, about 12 for each position of a fetch, and one pass over a section's entries on its owner. Nothing for each row.
