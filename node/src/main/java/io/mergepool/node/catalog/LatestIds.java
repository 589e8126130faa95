package io.mergepool.node.catalog;

import com.google.common.collect.ImmutableList;
import java.util.List;

/** The catalog's bounded lists of ids, oldest first. */
final class LatestIds {
    private LatestIds() {}

    /** Returns whether an id may have been appended to {@code initialIds} and evicted again before they became {@code ids}. */
    static boolean mayHaveEvictedNewId(List<Long> initialIds, List<Long> ids, int maxCount) {
        return ids.size() == maxCount && !initialIds.contains(ids.getFirst());
    }

    /** Returns the last {@code maxCount} of {@code ids} and {@code id}. */
    static List<Long> appendId(List<Long> ids, long id, int maxCount) {
        return ImmutableList.<Long>builder()
                .addAll(ids.subList(Math.max(0, ids.size() + 1 - maxCount), ids.size()))
                .add(id)
                .build();
    }
}
