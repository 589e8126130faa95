package io.mergepool.query.aggregation;

import io.mergepool.storage.scan.ScanBuffers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** The scratch arrays that one worker uses for all the group tables it writes. */
final class GroupBuffers {
    final ArgumentSelector arguments;
    final ScanBuffers rows;
    private final List<ScanBuffers> keyBuffers = new ArrayList<>();
    private final LongConsumer reserveBytes;

    GroupBuffers(LongConsumer reserveBytes) {
        this.reserveBytes = reserveBytes;
        this.arguments = new ArgumentSelector(reserveBytes);
        this.rows = new ScanBuffers(reserveBytes);
    }

    ScanBuffers getKeyBuffers(int keyIndex) {
        while (keyBuffers.size() <= keyIndex) {
            keyBuffers.add(new ScanBuffers(reserveBytes));
        }
        return keyBuffers.get(keyIndex);
    }
}
