package io.mergepool.node.catalog;

import com.google.common.collect.ImmutableList;
import java.util.List;

/** The catalog's bounded lists of ids, oldest first. */
final class LatestIds {
    private LatestIds() {}

    /** Returns the last {@code maxCount} of {@code ids} and {@code id}. */
    static List<Long> appendId(List<Long> ids, long id, int maxCount) {
        return ImmutableList.<Long>builder()
                .addAll(ids.subList(Math.max(0, ids.size() + 1 - maxCount), ids.size()))
                .add(id)
                .build();
    }
}
