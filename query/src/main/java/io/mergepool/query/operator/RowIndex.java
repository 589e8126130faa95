package io.mergepool.query.operator;

import io.mergepool.memory.MemoryReservation;
import io.mergepool.query.value.SqlValues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Rows grouped by the values of key expressions. As with "=", a key that contains NULL matches nothing. */
final class RowIndex<T> {
    private static final int ENTRY_BYTES = 160;

    private final Map<List<@Nullable Object>, List<T>> entriesByKey = new HashMap<>();
    private final MemoryReservation memory;

    RowIndex(MemoryReservation memory) {
        this.memory = memory;
    }

    void addEntry(@Nullable Object[] keyValues, T entry) {
        List<@Nullable Object> key = SqlValues.toRowKey(keyValues);
        if (!key.contains(null)) {
            entriesByKey
                    .computeIfAbsent(key, _ -> {
                        memory.reserveBytes(ENTRY_BYTES);
                        return new ArrayList<>(1);
                    })
                    .add(entry);
        }
    }

    List<T> findEntries(@Nullable Object[] keyValues) {
        return entriesByKey.getOrDefault(SqlValues.toRowKey(keyValues), List.of());
    }
}
