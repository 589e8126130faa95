package io.mergepool.shard.write;

import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.ShardId;
import io.mergepool.shard.HostContext;
import io.mergepool.shard.ownership.ShardSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Carries writes from request threads to the event loop once per WAL slot. A write could not be logged sooner anyway,
 * and waking the loop for each one costs more than admitting it; see journal/group-commit.md.
 */
public final class WriteQueue {
    private record Entry(ShardId shard, ShardWriter.Write write) {}

    private final HostContext context;
    private final ShardSet shards;
    /** Holds at most a slot interval's writes, unless the event loop stalls. */
    private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean isDrainScheduled = new AtomicBoolean();

    public WriteQueue(HostContext context, ShardSet shards) {
        this.context = context;
        this.shards = shards;
        // The timers of a slot and of this inbox expire at the same instant, in either order.
        shards.log.setSlotListener(this::submitWrites);
    }

    /** Thread-safe. */
    public void addWrite(ShardId shard, ShardWriter.Write write) {
        entries.add(new Entry(shard, write));
        if (!isDrainScheduled.getAndSet(true)) {
            context.loop.schedule(shards.log.getDelayUntilNextSlot(), this::drainWrites);
        }
    }

    private void drainWrites() {
        isDrainScheduled.set(false);
        submitWrites();
    }

    private void submitWrites() {
        for (Entry entry = entries.poll(); entry != null; entry = entries.poll()) {
            try {
                context.checkActive();
                shards.getServingShard(entry.shard()).getMutationSequencer().submitWrite(entry.write());
            } catch (MergepoolException error) {
                entry.write().completion().completeExceptionally(error);
            }
        }
    }
}
