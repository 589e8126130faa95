package io.mergepool.blobserver.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class CommitHistoryTest {
    private static CommitHistory createHistory(long... writerIds) {
        CommitHistory history = new CommitHistory();
        for (int index = 0; index < writerIds.length; index++) {
            history.recordEntry(index, writerIds[index]);
        }
        return history;
    }

    private static boolean hasConflict(CommitHistory first, CommitHistory second) {
        return first.conflictsWith(second.getLastPosition()) || second.conflictsWith(first.getLastPosition());
    }

    @Test
    void acceptsEveryPrefixAndRefusesEveryOtherContinuation() {
        long[] writerIds = {7, 7, 0, 8, 0, 0, 7, 9};
        CommitHistory original = createHistory(writerIds);
        for (int length = 0; length < writerIds.length; length++) {
            CommitHistory copy =
                    createHistory(LongStream.of(writerIds).limit(length).toArray());
            assertThat(hasConflict(original, copy)).isFalse();
            for (int index = length; index < 2 * writerIds.length; index++) {
                copy.recordEntry(index, 5);
                assertThat(hasConflict(original, copy)).isTrue();
            }
        }
    }

    @Test
    void restoresOnlyEntriesUpToSnapshotIndex() {
        CommitHistory restored = new CommitHistory();
        restored.restoreSnapshot(2, createHistory(7, 8, 8, 9).listWriterChanges(2));
        restored.recordEntry(3, 0);

        assertThat(hasConflict(restored, createHistory(7, 8, 8, 8))).isFalse();
        assertThat(hasConflict(restored, createHistory(7, 7))).isTrue();
    }

    @Test
    void assumesNoWriterForEntriesInSnapshotOfEarlierRelease() {
        CommitHistory follower = createHistory(7);
        follower.restoreSnapshot(2, List.of());
        follower.recordEntry(3, 9);

        assertThat(hasConflict(follower, createHistory(7, 8))).isFalse();
        assertThat(hasConflict(follower, createHistory(7, 8, 9, 9, 9))).isFalse();
    }

    @Test
    void dropsOldestWriterChanges() {
        CommitHistory history = createHistory(LongStream.rangeClosed(1, CommitHistory.MAX_WRITER_CHANGE_COUNT + 5)
                .toArray());

        assertThat(history.listWriterChanges(Long.MAX_VALUE)).hasSize(CommitHistory.MAX_WRITER_CHANGE_COUNT);
        assertThat(hasConflict(history, createHistory(1, 2))).isFalse();
    }
}
