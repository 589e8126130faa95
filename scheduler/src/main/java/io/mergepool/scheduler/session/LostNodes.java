package io.mergepool.scheduler.session;

import io.mergepool.protocol.NodeStatus;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The storage nodes whose streams ended without a drain and that have not returned. */
public final class LostNodes {
    private static final long RETENTION_NANOS = Duration.ofHours(24).toNanos();

    private final SequencedMap<String, Long> lossNanosByName = new LinkedHashMap<>();

    public void recordDisconnection(NodeStatus lastStatus, long nowNanos) {
        if (!lastStatus.getNodeName().isEmpty() && !lastStatus.getIsDraining()) {
            lossNanosByName.putLast(formatName(lastStatus), nowNanos);
        }
        removeExpiredEntries(nowNanos);
    }

    public void recordStatus(NodeStatus status) {
        if (!lossNanosByName.isEmpty()) {
            lossNanosByName.remove(formatName(status));
        }
    }

    /** Returns GROUP/NODE for each. */
    public List<String> listNames(long nowNanos) {
        removeExpiredEntries(nowNanos);
        return List.copyOf(lossNanosByName.keySet());
    }

    private void removeExpiredEntries(long nowNanos) {
        while (!lossNanosByName.isEmpty()
                && nowNanos - lossNanosByName.firstEntry().getValue() > RETENTION_NANOS) {
            lossNanosByName.pollFirstEntry();
        }
    }

    private static String formatName(NodeStatus status) {
        return status.getGroupName() + "/" + status.getNodeName();
    }
}
