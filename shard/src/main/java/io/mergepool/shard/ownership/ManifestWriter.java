package io.mergepool.shard.ownership;

import io.mergepool.protocol.Manifest;
import io.mergepool.shard.HostContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies an owner's edits to its shard's manifest in order. Edits that queue behind a swap share the next one. */
public final class ManifestWriter {
    private record Edit(UnaryOperator<Manifest> change, Runnable durabilityHandler) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(ManifestWriter.class);

    private final HostContext context;
    private final Runnable changeListener;
    private final List<Edit> queuedEdits = new ArrayList<>();
    private StoredManifest current;
    private boolean isSwapping;

    /** @param changeListener runs after each swap, after the handlers of its edits */
    ManifestWriter(HostContext context, StoredManifest claimed, Runnable changeListener) {
        this.context = context;
        this.current = claimed;
        this.changeListener = changeListener;
    }

    /** Returns the last manifest that is known to be durable. */
    Manifest getManifest() {
        return current.manifest();
    }

    /**
     * Calls {@code durabilityHandler} in the task that makes the edit visible in {@link #getManifest}. If another node
     * has taken the shard, the host terminates instead.
     */
    public void editManifest(UnaryOperator<Manifest> change, Runnable durabilityHandler) {
        queuedEdits.add(new Edit(change, durabilityHandler));
        startSwap();
    }

    /** Runs {@code task} once all edits so far are durable. */
    public void runAfterEdits(Runnable task) {
        if (isSwapping) {
            editManifest(UnaryOperator.identity(), task);
        } else {
            task.run();
        }
    }

    private void startSwap() {
        if (isSwapping || queuedEdits.isEmpty()) {
            return;
        }
        isSwapping = true;
        List<Edit> edits = List.copyOf(queuedEdits);
        queuedEdits.clear();
        Manifest content = current.manifest();
        for (Edit edit : edits) {
            content = edit.change().apply(content);
        }
        boolean isRelease = content.getOwnerId().isEmpty();
        context.handleResult(current.swapManifest(context.store, content), result -> {
            // The next owner may replace a release before it is read back, so that conflict proves no takeover.
            if (result.isEmpty() && !isRelease) {
                LOGGER.warn("Another node has taken over {}", StoredManifest.describeShard(current.manifest()));
                context.termination.complete(true);
                return;
            }
            current = result.orElse(current);
            edits.forEach(edit -> edit.durabilityHandler().run());
            changeListener.run();
            isSwapping = false;
            startSwap();
        });
    }
}
