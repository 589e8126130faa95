package io.mergepool.format;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.SchemaMessage;
import io.mergepool.protocol.TypeKind;
import io.mergepool.protocol.Versioning;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table's user columns, primary key, partition column and version column. Names are unique without regard to case.
 *
 * @param distributionColumnCount the number of leading key columns whose hash selects a row's shard
 */
public record TableSchema(
        List<Column> columns,
        List<Integer> keyColumnIndexes,
        OptionalInt partitionColumnIndex,
        @Nullable Versioning versioning,
        int distributionColumnCount) {
    public static final String SEQUENCE_COLUMN_NAME = "_seq";
    public static final String DELETED_COLUMN_NAME = "_deleted";
    public static final int MAX_COLUMN_COUNT = 1024;

    private static final Interner<TableSchema> INTERNER = Interners.newWeakInterner();

    public TableSchema {
        columns = List.copyOf(columns);
        keyColumnIndexes = List.copyOf(keyColumnIndexes);
        checkValid(
                columns.size() <= MAX_COLUMN_COUNT,
                "The table has %d columns; the limit is %d".formatted(columns.size(), MAX_COLUMN_COUNT));
        Set<String> names = new HashSet<>(List.of(SEQUENCE_COLUMN_NAME, DELETED_COLUMN_NAME));
        for (Column column : columns) {
            checkValid(
                    names.add(Identifiers.normalizeName(column.name())),
                    "Column name " + column.name() + " is repeated or reserved");
        }
        checkValid(!keyColumnIndexes.isEmpty(), "The table needs a PRIMARY KEY");
        checkValid(Set.copyOf(keyColumnIndexes).size() == keyColumnIndexes.size(), "PRIMARY KEY repeats a column");
        for (int columnIndex : keyColumnIndexes) {
            Column column = columns.get(columnIndex);
            checkValid(!column.isNullable(), "Key column " + column.name() + " cannot be nullable");
            checkValid(column.type().kind() != TypeKind.DOUBLE, "Key column " + column.name() + " cannot be DOUBLE");
        }
        checkValid(
                partitionColumnIndex.isEmpty() || keyColumnIndexes.contains(partitionColumnIndex.getAsInt()),
                "The PARTITION BY column must be part of the PRIMARY KEY");
        checkValid(
                distributionColumnCount >= 1 && distributionColumnCount <= keyColumnIndexes.size(),
                "Expected 1 to %d distribution columns: distributionColumnCount=%d"
                        .formatted(keyColumnIndexes.size(), distributionColumnCount));
        if (versioning != null) {
            Column column = columns.get(versioning.getColumnIndex());
            checkValid(
                    !keyColumnIndexes.contains(versioning.getColumnIndex())
                            && !column.isNullable()
                            && Set.of(TypeKind.INT, TypeKind.BIGINT, TypeKind.TIMESTAMP)
                                    .contains(column.type().kind()),
                    "The version_column " + column.name()
                            + " must be an INT, BIGINT or TIMESTAMP outside the PRIMARY KEY");
        }
    }

    public TableSchema(List<Column> columns, List<Integer> keyColumnIndexes, OptionalInt partitionColumnIndex) {
        this(columns, keyColumnIndexes, partitionColumnIndex, null, keyColumnIndexes.size());
    }

    public List<Integer> getDistributionColumnIndexes() {
        return keyColumnIndexes.subList(0, distributionColumnCount);
    }

    public boolean isDistributedByWholeKey() {
        return distributionColumnCount == keyColumnIndexes.size();
    }

    public boolean isVersionColumn(int columnIndex) {
        return versioning != null && versioning.getColumnIndex() == columnIndex;
    }

    /** Returns whether a tombstone has a value in the column, which holds for the key and the version. */
    public boolean isTombstoneColumn(int columnIndex) {
        return keyColumnIndexes().contains(columnIndex) || isVersionColumn(columnIndex);
    }

    private static void checkValid(boolean isValid, String message) {
        if (!isValid) {
            throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, message);
        }
    }

    /** Returns the indexes of the columns that are not dropped. */
    public List<Integer> listVisibleIndexes() {
        return IntStream.range(0, columns.size())
                .filter(index -> columns.get(index).isVisible())
                .boxed()
                .toList();
    }

    public List<ColumnType> getColumnTypes() {
        return Lists.transform(columns, Column::type);
    }

    /** Equal schemas share one instance, since a node may hold a wide one for each of thousands of shards. */
    public static TableSchema fromMessage(SchemaMessage message) {
        return INTERNER.intern(new TableSchema(
                message.getColumnsList().stream().map(Column::fromMessage).toList(),
                message.getKeyColumnIndexesList(),
                message.hasPartitionColumnIndex()
                        ? OptionalInt.of(message.getPartitionColumnIndex())
                        : OptionalInt.empty(),
                message.hasVersioning() ? message.getVersioning() : null,
                message.getDistributionColumnCount() == 0
                        ? message.getKeyColumnIndexesCount()
                        : message.getDistributionColumnCount()));
    }

    public SchemaMessage toMessage() {
        SchemaMessage.Builder message = SchemaMessage.newBuilder().addAllKeyColumnIndexes(keyColumnIndexes);
        columns.forEach(column -> message.addColumns(column.toMessage()));
        partitionColumnIndex.ifPresent(message::setPartitionColumnIndex);
        if (versioning != null) {
            message.setVersioning(versioning);
        }
        return message.setDistributionColumnCount(isDistributedByWholeKey() ? 0 : distributionColumnCount)
                .build();
    }
}
