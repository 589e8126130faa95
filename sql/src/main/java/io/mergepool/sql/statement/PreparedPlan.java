package io.mergepool.sql.statement;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;

import io.mergepool.common.MergepoolException;
import io.mergepool.format.ColumnType;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.value.Casts;
import io.mergepool.query.value.SqlErrors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement, the types of its parameters, and the tables that its plan is valid for. */
public record PreparedPlan(SqlStatement statement, List<ColumnType> parameterTypes, List<TableDefinition> tables) {
    /** Converts one value per parameter to the parameter's type. */
    public @Nullable Object[] bindParameters(@Nullable Object[] values) {
        if (values.length != parameterTypes.size()) {
            throw createInvalidArgument("The statement has %d parameters, but %d values are bound"
                    .formatted(parameterTypes.size(), values.length));
        }
        @Nullable Object[] parameters = new Object[values.length];
        for (int index = 0; index < values.length; index++) {
            Object value = values[index];
            try {
                parameters[index] = value == null ? null : Casts.convertParameter(value, parameterTypes.get(index));
            } catch (MergepoolException error) {
                throw SqlErrors.addLocation("Parameter " + (index + 1), error);
            }
        }
        return parameters;
    }
}
