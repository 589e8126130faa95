package io.mergepool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multisets;
import com.google.protobuf.ByteString;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchIterator;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.protocol.KeyRange;
import io.mergepool.protocol.ScanRequest;
import io.mergepool.storage.scan.Scans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Generates random scan requests and evaluates them row by row on Java objects. */
public final class ReferenceScan {
    private ReferenceScan() {}

    static ScanRequest createRequest(RandomTable table, int keyCount, SplittableRandom random) {
        List<ColumnType> types = table.schema.getColumnTypes();
        Supplier<List<Object>> sampleRow = () -> table.createRow(random.nextInt(keyCount), random);
        ScanRequest.Builder request = ScanRequest.newBuilder();
        TreeSet<ByteString> keys = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
        int accessKind = random.nextInt(4);
        for (int count = random.nextInt(1, accessKind == 0 ? 40 : 6); count > 0; count--) {
            int keyColumnCount = table.schema.keyColumnIndexes().size();
            keys.add(table.encodeKey(
                    sampleRow.get(), accessKind == 0 ? keyColumnCount : random.nextInt(1, keyColumnCount + 1)));
        }
        if (accessKind == 0) {
            request.addAllKeys(keys);
        } else if (accessKind == 1) {
            for (List<ByteString> bounds : Lists.partition(List.copyOf(keys), 2)) {
                request.addKeyRanges(KeyRange.newBuilder()
                        .setStart(bounds.getFirst())
                        .setEnd(bounds.size() == 2 ? bounds.getLast() : ByteString.EMPTY));
            }
        } else if (accessKind == 2) {
            ByteString prefix = keys.first().substring(0, keys.first().size() - random.nextInt(3));
            request.addKeyRanges(KeyRange.newBuilder()
                    .setStart(prefix)
                    .setEnd(ByteString.copyFrom(KeyCodec.getPrefixSuccessor(prefix.toByteArray()))));
        }

        request.addAllColumnIndexes(
                random.ints(random.nextInt(6), 0, types.size()).boxed().toList());
        if (random.nextBoolean()) {
            request.setIsOrdered(true).addAllColumnIndexes(table.schema.keyColumnIndexes());
        }
        return request.setRowLimit(random.nextBoolean() ? 0 : random.nextInt(1, 300))
                .build();
    }

    /** Reads and closes {@code result}, and compares it with the evaluation of {@code request} on {@code rows}. */
    public static void verifyResult(
            BatchIterator result, TableSchema schema, ScanRequest request, Map<ByteString, List<Object>> rows) {
        List<List<Object>> actual = new ArrayList<>();
        try (result) {
            for (RowBatch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
                RowBatches.toObjects(batch, Scans.getResultTypes(schema, request))
                        .forEach(row -> actual.add(normalizeRow(row)));
            }
        }
        List<List<Object>> expected = evaluateRequest(request, rows);
        int expectedCount =
                (int) Math.min(expected.size(), request.getRowLimit() == 0 ? Long.MAX_VALUE : request.getRowLimit());
        assertThat(actual.size()).as(request::toString).isEqualTo(expectedCount);
        if (request.getIsOrdered()) {
            assertThat(actual).as(request::toString).isEqualTo(expected.subList(0, expectedCount));
        } else {
            assertThat(Multisets.difference(HashMultiset.create(actual), HashMultiset.create(expected)))
                    .as(request::toString)
                    .isEmpty();
        }
    }

    private static List<List<Object>> evaluateRequest(ScanRequest request, Map<ByteString, List<Object>> rows) {
        return rows.entrySet().stream()
                .filter(entry -> matchesKey(request, entry.getKey()))
                .map(entry -> normalizeRow(request.getColumnIndexesList().stream()
                        .map(entry.getValue()::get)
                        .toList()))
                .toList();
    }

    private static List<Object> normalizeRow(List<Object> row) {
        return row.stream()
                .map(value -> value instanceof Double number ? (Object) (number + 0.0) : value)
                .toList();
    }

    private static boolean matchesKey(ScanRequest request, ByteString key) {
        Comparator<ByteString> order = ByteString.unsignedLexicographicalComparator();
        if (request.getKeysCount() > 0) {
            return Collections.binarySearch(request.getKeysList(), key, order) >= 0;
        }
        return request.getKeyRangesCount() == 0
                || request.getKeyRangesList().stream()
                        .anyMatch(range -> order.compare(key, range.getStart()) >= 0
                                && (range.getEnd().isEmpty() || order.compare(key, range.getEnd()) < 0));
    }
}
