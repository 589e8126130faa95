package io.mergepool.memory;

/** What reserved memory holds. */
public enum MemoryUse {
    /** Requests and rows between their receipt and their acknowledgement. */
    INGEST(true),
    /** The operators and results of a statement. */
    STATEMENT(true),
    /** Merged rows that only open snapshots still read. */
    SNAPSHOT(true),
    /** Messages that are being received or sent. This is the only use of direct memory. */
    NETWORK(true),
    /** Un-compacted rows. The backlog bound admits them and divides them between tenants. */
    MEMTABLE(false),
    /** WAL slots that are being stored, applied or replayed. */
    LOG(false),
    /** The state of the process and of its open shards and files. */
    METADATA(false);

    /** Whether the bytes count toward their tenant's share of the pool. */
    final boolean countsTowardShare;

    MemoryUse(boolean countsTowardShare) {
        this.countsTowardShare = countsTowardShare;
    }
}
