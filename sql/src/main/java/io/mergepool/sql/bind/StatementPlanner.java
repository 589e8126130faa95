package io.mergepool.sql.bind;

import static io.mergepool.query.value.SqlErrors.createInvalidArgument;
import static java.util.Objects.requireNonNull;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.Identifiers;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.Column;
import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.protocol.PartitionRange;
import io.mergepool.query.SqlLimits;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.Expression;
import io.mergepool.query.plan.PlanNode;
import io.mergepool.sql.parse.ParsedStatement;
import io.mergepool.sql.parse.QuerySyntax;
import io.mergepool.sql.parse.StatementSyntax;
import io.mergepool.sql.plan.PlanFormatter;
import io.mergepool.sql.plan.StatementPlan;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds and optimizes a parsed statement. It reads no rows, and is fast enough to run for every execution. */
public final class StatementPlanner {
    /** Tried in turn. The parameter in "day - ?" may be a date or a number of days, and that in "? - 7" a date or a number. */
    private static final List<Consumer<BindContext>> PARAMETER_TYPINGS =
            List.of(_ -> {}, BindContext::subtractOffsets, BindContext::deferParameterTypes, context -> {
                context.subtractOffsets();
                context.deferParameterTypes();
            });

    private StatementPlanner() {}

    /**
     * What a client is told when it prepares a statement. The types of the result can differ once values are bound.
     *
     * @param columns empty unless the statement is a query
     */
    public record Description(List<ColumnType> parameterTypes, List<Column> columns) {}

    /**
     * Binds a statement to find the types of its parameters and its result.
     *
     * @param parameters null if they are not bound yet. A row with a {@link DeclaredParameter} or {@link IntervalParameter} also counts as unbound, and
     *     gives only types
     */
    public static Description describeStatement(
            ParsedStatement statement, Catalog catalog, @Nullable Object @Nullable [] parameters) {
        // A constant that is computed from now() may fail for any other time.
        Instant startTime = Instant.now().truncatedTo(ChronoUnit.MICROS);
        boolean isBound = parameters != null
                && Arrays.stream(parameters)
                        .noneMatch(value -> value instanceof DeclaredParameter || value instanceof IntervalParameter);
        if (isBound || statement.parameterCount() == 0) {
            return describeStatement(
                    new BindContext(statement, catalog, startTime, parameters != null),
                    parameters == null ? new Object[0] : parameters);
        }
        MergepoolException firstError = null;
        for (Consumer<BindContext> typing : PARAMETER_TYPINGS) {
            BindContext context = new BindContext(statement, catalog, startTime, false);
            typing.accept(context);
            try {
                return describeStatement(
                        context, parameters == null ? new Object[statement.parameterCount()] : parameters);
            } catch (MergepoolException error) {
                if (error.getCode() != ErrorCode.INVALID_ARGUMENT) {
                    throw error;
                }
                firstError = Objects.requireNonNullElse(firstError, error);
            }
        }
        throw requireNonNull(firstError);
    }

    static boolean canBindStatement(BindContext context, @Nullable Object[] values) {
        try {
            describeStatement(context, values);
            return true;
        } catch (MergepoolException error) {
            if (error.getCode() != ErrorCode.INVALID_ARGUMENT) {
                throw error;
            }
            return false;
        }
    }

    private static Description describeStatement(BindContext context, @Nullable Object[] values) {
        ParsedStatement statement = context.statement;
        context.setParameters(values);
        List<Column> columns = limitRecursion(() -> statement.syntax() instanceof StatementSyntax.Query query
                ? listColumns(context, bindQuery(context, query.query()))
                : planStatement(context, Collections.singletonList(values)) instanceof StatementPlan.Query plan
                        ? plan.columns()
                        : List.<Column>of());
        return new Description(
                IntStream.range(0, values.length)
                        .mapToObj(context.coercions::getParameterType)
                        .toList(),
                columns);
    }

    /**
     * Plans one execution of {@code statement}.
     *
     * @param parameterRows rows of {@link SqlValues}: at least one, and exactly one for a query
     * @param startTime the value of now(), in whole microseconds
     */
    public static StatementPlan planStatement(
            ParsedStatement statement, Catalog catalog, List<@Nullable Object[]> parameterRows, Instant startTime) {
        BindContext context = new BindContext(statement, catalog, startTime, true);
        try {
            return limitRecursion(() -> planStatement(context, parameterRows));
        } catch (MergepoolException error) {
            if (!context.coercions.times.hasMetMixedTime()) {
                throw error;
            }
            BindContext convertingContext = new BindContext(statement, catalog, startTime, true);
            convertingContext.coercions.times.convertMixedTimes();
            return limitRecursion(() -> planStatement(convertingContext, parameterRows));
        }
    }

    /** The depth of a plan is known only once it is built, and building one far above the limit exhausts the stack. */
    private static <T> T limitRecursion(Supplier<T> planner) {
        try {
            return planner.get();
        } catch (StackOverflowError error) {
            throw BindContext.createPlanDepthError();
        }
    }

    private static StatementPlan planStatement(BindContext context, List<@Nullable Object[]> parameterRows) {
        context.setParameters(parameterRows.getFirst());
        StatementSyntax syntax = context.statement.syntax();
        return switch (syntax) {
            case StatementSyntax.Query query -> planQuery(context, query.query());
            case StatementSyntax.Explain explain ->
                createTextResult(
                        List.of("plan"),
                        PlanFormatter.formatPlan(
                                        planQuery(context, explain.query()).plan())
                                .stream()
                                .map(List::of));
            case StatementSyntax.ShowTables _ ->
                createTextResult(
                        List.of("name"),
                        context.catalog.listTables().stream()
                                .map(TableDefinition::name)
                                .sorted(Identifiers.ORDER)
                                .map(List::of));
            case StatementSyntax.DescribeTable table ->
                describeTable(context.requireTable(table.tableName()).schema());
            case StatementSyntax.Insert insert -> new InsertBinder(context, insert).planInsert(parameterRows);
            case StatementSyntax.Mutation mutation -> new MutationBinder(context, mutation).planMutation(parameterRows);
            case StatementSyntax.Truncate truncation ->
                new StatementPlan.DropPartitions(
                        context.requireTable(truncation.tableName()), PartitionRange::getDefaultInstance);
            case StatementSyntax.DropPartitions drop ->
                new PartitionBinder(context).planDrop(drop, parameterRows.size());
            case StatementSyntax.SetRetention retention -> new PartitionBinder(context).planRetention(retention);
            case StatementSyntax.CreateTable creation -> {
                PartitionBinder.checkRetention(creation.schema(), creation.retentionDays());
                yield new StatementPlan.Definition(syntax);
            }
            case StatementSyntax.AlterTable _, StatementSyntax.DropTable _ -> new StatementPlan.Definition(syntax);
        };
    }

    static StatementPlan.Query planQuery(BindContext context, QuerySyntax syntax) {
        BoundQuery query = bindQuery(context, syntax);
        return new StatementPlan.Query(
                listColumns(context, query), context.createPlan(query.relation(), query.resolveOutputs(context)));
    }

    private static BoundQuery bindQuery(BindContext context, QuerySyntax syntax) {
        return new QueryBinder(context, null, NamedQueries.NONE).bindQuery(syntax);
    }

    private static List<Column> listColumns(BindContext context, BoundQuery query) {
        List<Expression> outputs = query.resolveOutputs(context);
        if (outputs.size() > SqlLimits.MAX_RESULT_COLUMN_COUNT) {
            throw createInvalidArgument("The result has %d columns; the limit is %d"
                    .formatted(outputs.size(), SqlLimits.MAX_RESULT_COLUMN_COUNT));
        }
        return IntStream.range(0, outputs.size())
                .mapToObj(index ->
                        new Column(query.names().get(index), outputs.get(index).type(), true))
                .toList();
    }

    private static StatementPlan.Query describeTable(TableSchema schema) {
        return createTextResult(
                List.of("column_name", "column_type", "null", "key"),
                schema.listVisibleIndexes().stream().map(index -> {
                    Column column = schema.columns().get(index);
                    return List.of(
                            column.name(),
                            column.type().toString(),
                            column.isNullable() ? "YES" : "NO",
                            schema.keyColumnIndexes().contains(index) ? "PRI" : "");
                }));
    }

    private static StatementPlan.Query createTextResult(List<String> names, Stream<List<String>> rows) {
        return new StatementPlan.Query(
                names.stream()
                        .map(name -> new Column(name, ColumnType.VARCHAR, true))
                        .toList(),
                new PlanNode.Values(
                        Collections.nCopies(names.size(), ColumnType.VARCHAR),
                        rows.<@Nullable Object[]>map(List::toArray).toList()));
    }
}
