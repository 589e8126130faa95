# Snapshots that outlast a term

## Problem

The leader keeps the keys of recent accesses only in memory, so a new term treated every earlier snapshot as a conflict. A statement is
evaluated again, but a transaction failed with 40001. Nine clients without any real conflict, beside two feeds, lost 41 transactions in five
graceful stops of the leader. The restart of a term after an assembler's failure did the same.

## Options

| Option | Covers | Assessment |
|---|---|---|
| Rebuild the windows from the log | Any change of leader | The log has neither reads nor key hashes, and is trimmed within seconds |
| Compare the snapshot with each shard's last slot, which the log has | Any change | Only idle shards. The usual table has other writers |
| Evaluate the transaction's statements again, and compare their rows | Any change, and evicted hashes | Built too. It fails if a feed has changed a result, as that of `INSERT ... SELECT count(*)`, although a feed's rows are no conflict |
| The successor asks the old leader | A graceful stop | That process may have exited, and the call needs a timeout during which all writes wait |
| A separate object | A graceful stop | Needs its own identity, copy and cleanup, and a proof that no term lies between |
| **The last slot holds the windows** | A graceful stop, and a term that its own node restarts | Chosen. Recovery reads that slot anyway, and being last is the proof. It costs a resignation one more slot |

A killed leader leaves no history. A transaction then commits only if its statements return the same rows again.

## The size

The windows take up to 32 MiB, and all writes of the stream wait for the slot. The history has at most 2 MiB, the size of an ordinary slot.
The windows and their tables share that equally, and each keeps its latest accesses. The rest counts as evicted, so the next leader refuses a superset
of what this one would, which keeps a refusal final for every copy of a record.

Two kinds of state are not handed over. A chain may have ended, so its records conflict in a later term, and are evaluated again. A begin record is sent again.
The age of snapshots is handed over: otherwise daily restarts would let one outlast a tombstone.

## Eviction

One tenant's feed of 1M rows a second evicted the few hashes of another's table within 2 s, and every longer transaction of that table failed.

| Option | Assessment |
|---|---|
| Evict from the table that holds most | Idle tables keep their old accesses, until a feed's table has no more than any of them |
| **Eviction passes over a table that holds less than its equal part of half the window** | Chosen. Feeds keep at least half of the memory, and the write path gains one comparison |

## Wrong guess

"The history counts only in the last slot" was first a safety rule, but no test could detect its removal: a term starts with a checkpoint, so recovery reads no slot
of an earlier one. Only a full store, on which a leader writes no checkpoint, needs the condition.
