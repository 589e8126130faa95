package io.mergepool.frontend.statement;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.format.batch.RowBatches;
import io.mergepool.format.key.KeyCodec;
import io.mergepool.format.vector.BytesVector;
import io.mergepool.format.vector.ColumnVector;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Call;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ExpressionCodec;
import io.mergepool.query.plan.RowChange;
import io.mergepool.query.value.SqlErrors;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encodes the changes of an UPDATE or DELETE with their keys apart, so that a shard decodes only those for its rows. */
public final class MutationCodec {
    private MutationCodec() {}

    /** @param rows distinct keys, each followed by its arguments for {@code precondition} and {@code change} */
    static MutationMessage.Entry encodeKeyedChange(
            TableSchema schema, Expression precondition, RowChange change, RowBatch rows) {
        MutationMessage.Entry.Builder entry = createEntry(precondition, change).addAllKeys(encodeKeys(schema, rows));
        List<ColumnVector> arguments = rows.columns()
                .subList(schema.keyColumnIndexes().size(), rows.columns().size());
        if (!arguments.isEmpty()) {
            entry.setArguments(encodeRows(new RowBatch(rows.rowCount(), arguments, null)));
        }
        return entry.build();
    }

    /** @param rows start with the key columns */
    static List<ByteString> encodeKeys(TableSchema schema, RowBatch rows) {
        List<Integer> keyIndexes = schema.keyColumnIndexes();
        // The codec reads only the key columns.
        List<ColumnVector> tableColumns = IntStream.range(0, schema.columns().size())
                .mapToObj(index -> rows.columns().get(Math.max(0, keyIndexes.indexOf(index))))
                .toList();
        BytesVector keys = new KeyCodec(schema).encodeKeys(new RowBatch(rows.rowCount(), tableColumns, null));
        return IntStream.range(0, rows.rowCount())
                .mapToObj(rowIndex -> ByteString.copyFrom(
                        keys.data(), keys.getStart(rowIndex), keys.getEnd(rowIndex) - keys.getStart(rowIndex)))
                .toList();
    }

    static ByteString encodeRows(RowBatch rows) {
        return UnsafeByteOperations.unsafeWrap(BatchCodec.encode(rows));
    }

    /** Returns the entries that each shard needs. It names at least one shard, which reports a dropped table. */
    static Map<Integer, ByteString> splitByShard(TableDefinition table, MutationMessage message) {
        if (message.getEntriesList().stream().anyMatch(entry -> entry.getKeysCount() == 0)) {
            return copyToShards(table, message.toByteString());
        }
        KeyCodec keyCodec = new KeyCodec(table.schema());
        Map<Integer, MutationMessage.Builder> messagesByShard = new TreeMap<>();
        for (MutationMessage.Entry entry : message.getEntriesList()) {
            RowBatch arguments = decodeArguments(entry);
            Map<Integer, List<Integer>> keyIndexesByShard = IntStream.range(0, entry.getKeysCount())
                    .boxed()
                    .collect(Collectors.groupingBy(index ->
                            keyCodec.computeShardIndex(entry.getKeys(index).toByteArray(), table.shardCount())));
            keyIndexesByShard.forEach((shardIndex, keyIndexes) -> messagesByShard
                    .computeIfAbsent(shardIndex, _ -> createShardMessage(message, shardIndex))
                    .addEntries(keyIndexesByShard.size() == 1 ? entry : selectKeys(entry, arguments, keyIndexes)));
        }
        return messagesByShard.isEmpty()
                ? Map.of(0, ByteString.EMPTY)
                : new TreeMap<>(Maps.transformValues(
                        messagesByShard, shardMessage -> shardMessage.build().toByteString()));
    }

    private static MutationMessage.Builder createShardMessage(MutationMessage message, int shardIndex) {
        MutationMessage.Builder result =
                MutationMessage.newBuilder().setConflictsWithStatements(message.getConflictsWithStatements());
        return message.containsSnapshotSequences(shardIndex)
                ? result.putSnapshotSequences(shardIndex, message.getSnapshotSequencesOrThrow(shardIndex))
                : result;
    }

    static Map<Integer, ByteString> copyToShards(TableDefinition table, ByteString encodedMutation) {
        return Maps.toMap(IntStream.range(0, table.shardCount()).iterator(), _ -> encodedMutation);
    }

    /** Returns what {@code message} does to the rows with {@code keys}. */
    static MutationMessage restrictToKeys(MutationMessage message, Set<ByteString> keys) {
        MutationMessage.Builder result = MutationMessage.newBuilder();
        long sizeBytes = 0;
        for (MutationMessage.Entry entry : message.getEntriesList()) {
            List<Integer> keyIndexes = IntStream.range(0, entry.getKeysCount())
                    .filter(index -> keys.contains(entry.getKeys(index)))
                    .boxed()
                    .toList();
            if (entry.getKeysCount() == 0 || !keyIndexes.isEmpty()) {
                MutationMessage.Entry restricted = keyIndexes.isEmpty()
                        ? entry.toBuilder().addAllKeys(keys).build()
                        : selectKeys(entry, decodeArguments(entry), keyIndexes);
                result.addEntries(restricted);
                sizeBytes += restricted.getSerializedSize();
                if (sizeBytes > SqlLimits.MAX_MUTATION_BYTES) {
                    throw SqlErrors.createInvalidArgument(
                            "The statement for %d rows has at least %d bytes; the limit is %d"
                                    .formatted(keys.size(), sizeBytes, SqlLimits.MAX_MUTATION_BYTES));
                }
            }
        }
        return result.build();
    }

    private static MutationMessage.Entry selectKeys(
            MutationMessage.Entry entry, @Nullable RowBatch arguments, List<Integer> keyIndexes) {
        MutationMessage.Entry.Builder selected =
                entry.toBuilder().clearKeys().addAllKeys(Lists.transform(keyIndexes, entry::getKeys));
        if (arguments != null) {
            selected.setArguments(
                    encodeRows(RowBatches.selectRows(arguments, Ints.toArray(keyIndexes), keyIndexes.size())));
        }
        return selected.build();
    }

    static MutationMessage.Entry.Builder createEntry(RowChange change) {
        return createEntry(Expression.TRUE, change);
    }

    private static MutationMessage.Entry.Builder createEntry(Expression precondition, RowChange change) {
        MutationMessage.Change.Builder message =
                MutationMessage.Change.newBuilder().setCondition(ExpressionCodec.toMessage(change.condition()));
        if (!precondition.equals(Expression.TRUE)) {
            message.setPrecondition(ExpressionCodec.toMessage(precondition));
        }
        change.assignments()
                .forEach((columnIndex, value) -> message.putAssignments(columnIndex, ExpressionCodec.toMessage(value)));
        return MutationMessage.Entry.newBuilder()
                .setChange(message.build().toByteString())
                .setMaxAssignedBytes(change.assignments().values().stream()
                        .mapToLong(MutationCodec::getMaxTextBytes)
                        .sum());
    }

    private static long getMaxTextBytes(Expression value) {
        if (value instanceof Constant constant) {
            return constant.value() instanceof String text ? 3L * text.length() : 0;
        }
        return value instanceof Call && value.type().kind() == TypeKind.VARCHAR ? SqlLimits.MAX_VALUE_BYTES : 0;
    }

    static RowChange decodeChange(MutationMessage.Entry entry) {
        MutationMessage.Change change = parseMessage(MutationMessage.Change.parser(), entry.getChange());
        Map<Integer, Expression> assignments = new TreeMap<>();
        change.getAssignmentsMap()
                .forEach((columnIndex, value) -> assignments.put(columnIndex, ExpressionCodec.fromMessage(value)));
        return new RowChange(ExpressionCodec.fromMessage(change.getCondition()), assignments);
    }

    static Expression decodePrecondition(MutationMessage.Entry entry) {
        MutationMessage.Change change = parseMessage(MutationMessage.Change.parser(), entry.getChange());
        return change.hasPrecondition() ? ExpressionCodec.fromMessage(change.getPrecondition()) : Expression.TRUE;
    }

    static @Nullable RowBatch decodeArguments(MutationMessage.Entry entry) {
        return entry.getArguments().isEmpty()
                ? null
                : BatchCodec.decode(entry.getArguments().toByteArray());
    }

    public static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException error) {
            throw new MergepoolException(ErrorCode.CORRUPT_DATA, "Cannot parse a change of an UPDATE or DELETE", error);
        }
    }
}
