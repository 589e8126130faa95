package io.mergepool.frontend.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.MutationMessage;
import io.mergepool.protocol.TypeKind;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.expression.Expression.Constant;
import io.mergepool.query.expression.ExpressionCodec;
import io.mergepool.query.expression.Expressions;
import io.mergepool.query.plan.RowChange;
import io.mergepool.query.scan.ScanPlan;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Encodes the changes of an UPDATE or DELETE with their keys apart, so that a shard decodes only those for its rows. */
final class MutationCodec {
    private MutationCodec() {}

    /** Omits the changes that no row can match. */
    static ByteString encodeChanges(TableSchema schema, Iterable<RowChange> changes) {
        MutationMessage.Builder message = MutationMessage.newBuilder();
        long sizeBytes = 0;
        for (RowChange change : changes) {
            ScanPlan scan = ScanPlan.create(schema, change.condition());
            if (!scan.isEmpty()) {
                MutationMessage.Entry entry = encodeChange(change, scan);
                message.addEntries(entry);
                sizeBytes += entry.getSerializedSize();
            }
            if (sizeBytes > SqlLimits.MAX_MUTATION_BYTES) {
                throw createInvalidArgument(
                        "The statement with its parameters and subquery results has at least %d bytes; the limit is %d"
                                .formatted(sizeBytes, SqlLimits.MAX_MUTATION_BYTES));
            }
        }
        return message.build().toByteString();
    }

    private static MutationMessage.Entry encodeChange(RowChange change, ScanPlan scan) {
        List<ByteString> keys = scan.request().getKeysList();
        Expression condition = keys.isEmpty() ? change.condition() : Expressions.combineConjuncts(scan.conjuncts());
        MutationMessage.Change.Builder message =
                MutationMessage.Change.newBuilder().setCondition(ExpressionCodec.toMessage(condition));
        change.assignments()
                .forEach((columnIndex, value) -> message.putAssignments(columnIndex, ExpressionCodec.toMessage(value)));
        return MutationMessage.Entry.newBuilder()
                .addAllKeys(keys)
                .setChange(message.build().toByteString())
                .setMaxAssignedBytes(change.assignments().values().stream()
                        .mapToLong(MutationCodec::getMaxTextBytes)
                        .sum())
                .build();
    }

    private static long getMaxTextBytes(Expression value) {
        if (value instanceof Constant constant) {
            return constant.value() instanceof String text ? 3L * text.length() : 0;
        }
        return value.type().kind() == TypeKind.VARCHAR ? SqlLimits.MAX_VALUE_BYTES : 0;
    }

    static RowChange decodeChange(MutationMessage.Entry entry) {
        try {
            MutationMessage.Change change = MutationMessage.Change.parseFrom(entry.getChange());
            Map<Integer, Expression> assignments = new TreeMap<>();
            change.getAssignmentsMap()
                    .forEach((columnIndex, value) -> assignments.put(columnIndex, ExpressionCodec.fromMessage(value)));
            return new RowChange(ExpressionCodec.fromMessage(change.getCondition()), assignments);
        } catch (InvalidProtocolBufferException error) {
            throw new MergepoolException(ErrorCode.CORRUPT_DATA, "Cannot parse a change of an UPDATE or DELETE", error);
        }
    }
}
