package io.mergepool.node.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.vector.LongVector;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.protocol.ShardOperations;
import io.mergepool.protocol.ShardResults;
import io.mergepool.protocol.ShardScan;
import io.mergepool.protocol.ShardSelection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SplitRowLimitTest {
    private static final int OWNER_COUNT = 6;
    private static final int ROW_LIMIT = 200;
    private static final TableSchema SCHEMA =
            new TableSchema(List.of(new Column("id", ColumnType.BIGINT, false)), List.of(0), OptionalInt.empty());

    private final List<Long> requestedLimits = new ArrayList<>();
    private int openResultCount;

    /** Owns one shard, and returns its keys one per batch. */
    private final class FakeOwner implements ShardOwner {
        private final long[] keys;

        FakeOwner(long[] keys) {
            this.keys = keys;
        }

        @Override
        public Supplier<BatchIterator> startScan(ShardScan scan) {
            requestedLimits.add(scan.getRequest().getRowLimit());
            Iterator<Long> remainingKeys =
                    Arrays.stream(keys).limit(scan.getRequest().getRowLimit()).iterator();
            openResultCount++;
            return () -> new BatchIterator() {
                @Override
                public @Nullable RowBatch readBatch() {
                    return remainingKeys.hasNext()
                            ? new RowBatch(1, List.of(new LongVector(new long[] {remainingKeys.next()}, null)), null)
                            : null;
                }

                @Override
                public void close() {
                    openResultCount--;
                }
            };
        }

        @Override
        public CompletableFuture<ShardResults> executeOperations(ShardOperations operations) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Supplier<SnapshotHandle> startSnapshots(ShardSelection shards) {
            throw new UnsupportedOperationException();
        }
    }

    private void verifyFirstKeys(int keyCount, LongToIntFunction getOwnerIndex) {
        ScanRequest request = ScanRequest.newBuilder()
                .addColumnIndexes(0)
                .setIsOrdered(true)
                .setRowLimit(ROW_LIMIT)
                .build();
        SplitRowLimit.ScanOpener opener = startScan -> IntStream.range(0, OWNER_COUNT)
                .mapToObj(ownerIndex -> startScan
                        .apply(
                                new FakeOwner(LongStream.range(0, keyCount)
                                        .filter(key -> getOwnerIndex.applyAsInt(key) == ownerIndex)
                                        .toArray()),
                                ShardScan.newBuilder()
                                        .addShardIndexes(ownerIndex)
                                        .setRequest(request)
                                        .build())
                        .get())
                .toList();
        List<Long> keys = new ArrayList<>();
        try (BatchIterator result = SplitRowLimit.scanShards(opener, SCHEMA, OWNER_COUNT, request)) {
            for (RowBatch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
                Arrays.stream(((LongVector) batch.columns().getFirst()).values(), 0, batch.rowCount())
                        .forEach(keys::add);
            }
        }
        assertThat(keys)
                .isEqualTo(LongStream.range(0, Math.min(keyCount, ROW_LIMIT))
                        .boxed()
                        .toList());
        assertThat(openResultCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 1000})
    void asksEachOwnerOnceForItsShare(int keyCount) {
        verifyFirstKeys(keyCount, key -> (int) (key % OWNER_COUNT));

        assertThat(requestedLimits).isEqualTo(Collections.nCopies(OWNER_COUNT, 56L));
    }

    @ParameterizedTest
    @ValueSource(ints = {56, 57, 1000})
    void repeatsTheScanIfAnOwnerMayHaveMoreThanItsShare(int firstOwnerKeyCount) {
        verifyFirstKeys(1000, key -> key < firstOwnerKeyCount ? 0 : 1 + (int) (key % (OWNER_COUNT - 1)));

        assertThat(requestedLimits).hasSize(2 * OWNER_COUNT).endsWith((long) ROW_LIMIT);
    }
}
