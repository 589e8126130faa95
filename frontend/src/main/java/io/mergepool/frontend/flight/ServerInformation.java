package io.mergepool.frontend.flight;

import io.mergepool.format.ColumnType;
import io.mergepool.format.TableSchema;
import io.mergepool.query.SqlLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.arrow.flight.sql.FlightSqlProducer;
import org.apache.arrow.flight.sql.SqlInfoBuilder;
import org.apache.arrow.flight.sql.impl.FlightSql;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetSqlInfo;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetXdbcTypeInfo;
import org.apache.arrow.flight.sql.impl.FlightSql.XdbcDataType;
import org.apache.arrow.flight.sql.impl.FlightSql.XdbcDatetimeSubcode;
import org.apache.arrow.vector.UInt4Vector;
import org.jspecify.annotations.Nullable;

/** What the server supports, for JDBC's DatabaseMetaData and ADBC's GetInfo. */
final class ServerInformation {
    /** Ordered by code, as Flight SQL requires. */
    private static final List<TypeDescription> TYPES = List.of(
            new TypeDescription("BOOLEAN", XdbcDataType.XDBC_BIT, 1, null),
            new TypeDescription("BIGINT", XdbcDataType.XDBC_BIGINT, 19, null),
            new TypeDescription("DECIMAL", XdbcDataType.XDBC_DECIMAL, ColumnType.MAX_PRECISION, null),
            new TypeDescription("INT", XdbcDataType.XDBC_INTEGER, 10, null),
            new TypeDescription("DOUBLE", XdbcDataType.XDBC_DOUBLE, 53, null),
            new TypeDescription("VARCHAR", XdbcDataType.XDBC_VARCHAR, SqlLimits.MAX_VALUE_BYTES, "'"),
            new TypeDescription("DATE", XdbcDataType.XDBC_DATE, 10, "DATE '"),
            new TypeDescription("TIMESTAMP", XdbcDataType.XDBC_TIMESTAMP, 26, "TIMESTAMP '"));

    private record TypeDescription(
            String name,
            XdbcDataType code,
            int size,
            @Nullable String literalPrefix) {
        /** Returns the columns of Flight SQL's type info schema, up to the last that can have a value. */
        List<?> toRow() {
            boolean isDecimal = code == XdbcDataType.XDBC_DECIMAL;
            boolean isText = code == XdbcDataType.XDBC_VARCHAR;
            boolean isNumeric = literalPrefix == null && code != XdbcDataType.XDBC_BIT;
            int sizeRadix = code == XdbcDataType.XDBC_DOUBLE ? 2 : 10;
            Integer datetimeSubcode = switch (code) {
                case XDBC_DATE -> XdbcDatetimeSubcode.XDBC_SUBCODE_DATE_VALUE;
                case XDBC_TIMESTAMP -> XdbcDatetimeSubcode.XDBC_SUBCODE_TIMESTAMP_VALUE;
                default -> null;
            };
            return Arrays.asList(
                    name,
                    code.getNumber(),
                    size,
                    literalPrefix,
                    literalPrefix == null ? null : "'",
                    isDecimal ? List.of("precision", "scale") : null,
                    FlightSql.Nullable.NULLABILITY_NULLABLE_VALUE,
                    isText,
                    isText ? FlightSql.Searchable.SEARCHABLE_FULL_VALUE : FlightSql.Searchable.SEARCHABLE_BASIC_VALUE,
                    isNumeric ? Boolean.FALSE : null,
                    isDecimal,
                    isNumeric ? Boolean.FALSE : null,
                    name,
                    isDecimal ? Integer.valueOf(0) : null,
                    isDecimal ? Integer.valueOf(ColumnType.MAX_PRECISION) : null,
                    (datetimeSubcode == null ? code : XdbcDataType.XDBC_DATETIME).getNumber(),
                    datetimeSubcode,
                    isNumeric ? Integer.valueOf(sizeRadix) : null);
        }
    }

    private ServerInformation() {}

    static List<List<?>> listTypes(CommandGetXdbcTypeInfo request) {
        return TYPES.stream()
                .filter(type -> !request.hasDataType()
                        || request.getDataType() == type.code().getNumber())
                .<List<?>>map(TypeDescription::toRow)
                .toList();
    }

    static void sendSqlInfo(CommandGetSqlInfo request, MessageCollector collector) {
        SqlInfoBuilder builder = createSqlInfo();
        // SqlInfoBuilder fails on a code that it has no value for; the protocol leaves such a code out of the result.
        List<Integer> codes = new ArrayList<>();
        builder.send(List.of(), new MessageCollector() {
            @Override
            public void putNext() {
                UInt4Vector names = (UInt4Vector) getRoot().getVector(0);
                IntStream.range(0, names.getValueCount())
                        .map(names::get)
                        .sorted()
                        .forEach(codes::add);
            }
        });
        if (request.getInfoCount() > 0) {
            codes.retainAll(request.getInfoList());
        }
        if (codes.isEmpty()) {
            collector.addRows(FlightSqlProducer.Schemas.GET_SQL_INFO_SCHEMA, List.of());
        } else {
            builder.send(codes, collector);
        }
    }

    private static SqlInfoBuilder createSqlInfo() {
        SqlInfoBuilder builder = new SqlInfoBuilder()
                .withFlightSqlServerName("Mergepool")
                .withFlightSqlServerVersion(getVersion(ServerInformation.class))
                .withFlightSqlServerArrowVersion(getVersion(SqlInfoBuilder.class))
                .withFlightSqlServerReadOnly(false)
                .withFlightSqlServerSql(true)
                .withFlightSqlServerSubstrait(false)
                .withFlightSqlServerTransaction(FlightSql.SqlSupportedTransaction.SQL_SUPPORTED_TRANSACTION_NONE)
                .withFlightSqlServerCancel(false)
                .withFlightSqlServerBulkIngestion(true)
                .withFlightSqlServerBulkIngestionTransaction(false)
                .withFlightSqlServerStatementTimeout(0);
        addSyntax(builder);
        addLimits(builder);
        addTransactionSupport(builder);
        return builder;
    }

    private static void addSyntax(SqlInfoBuilder builder) {
        builder.withSqlDdlCatalog(false)
                .withSqlDdlSchema(false)
                .withSqlDdlTable(true)
                .withSqlIdentifierQuoteChar("\"")
                .withSqlSearchStringEscape("\\")
                .withSqlExtraNameCharacters("$")
                .withSqlIdentifierCase(FlightSql.SqlSupportedCaseSensitivity.SQL_CASE_SENSITIVITY_CASE_INSENSITIVE)
                .withSqlQuotedIdentifierCase(
                        FlightSql.SqlSupportedCaseSensitivity.SQL_CASE_SENSITIVITY_CASE_INSENSITIVE)
                .withSqlAllTablesAreSelectable(true)
                .withSqlNullOrdering(FlightSql.SqlNullOrdering.SQL_NULLS_SORTED_AT_END)
                .withSqlKeywords("ANTI ASOF ILIKE LIMIT MINUS OFFSET POSITIONAL QUALIFY RETURNING SEMI".split(" "))
                .withSqlNumericFunctions("ABS CEIL EXP FLOOR LN LOG10 MOD POWER ROUND SIGN SQRT TRUNCATE".split(" "))
                .withSqlStringFunctions(
                        "CHAR_LENGTH CONCAT LENGTH LOWER LTRIM POSITION REPLACE RTRIM SUBSTRING TRIM UPPER".split(" "))
                .withSqlSystemFunctions(new String[] {"IFNULL"})
                .withSqlDatetimeFunctions(
                        "CURRENT_DATE CURRENT_TIMESTAMP EXTRACT HOUR MINUTE MONTH NOW QUARTER SECOND YEAR".split(" "))
                .withSqlSupportsConvert(Map.of())
                .withSqlCatalogTerm("catalog")
                .withSqlSchemaTerm("schema")
                .withSqlProcedureTerm("procedure")
                .withSqlCatalogAtStart(true)
                .withSqlSupportsColumnAliasing(true)
                .withSqlNullPlusNullIsNull(true)
                .withSqlSupportsTableCorrelationNames(true)
                .withSqlSupportsDifferentTableCorrelationNames(false)
                .withSqlSupportsExpressionsInOrderBy(true)
                .withSqlSupportsOrderByUnrelated(true)
                .withSqlSupportsLikeEscapeClause(true)
                .withSqlSupportsNonNullableColumns(true)
                .withSqlSupportsIntegrityEnhancementFacility(false)
                .withSqlSelectForUpdateSupported(false)
                .withSqlStoredProceduresSupported(false)
                .withSqlStoredFunctionsUsingCallSyntaxSupported(false)
                .withSqlCorrelatedSubqueriesSupported(true)
                .withSqlNamedParametersSupported(false)
                .withSqlLocatorsUpdateCopy(false)
                .withSqlBatchUpdatesSupported(true)
                .withSqlSupportedGroupBy(
                        FlightSql.SqlSupportedGroupBy.SQL_GROUP_BY_UNRELATED,
                        FlightSql.SqlSupportedGroupBy.SQL_GROUP_BY_BEYOND_SELECT)
                .withSqlSupportedGrammar(FlightSql.SupportedSqlGrammar.SQL_MINIMUM_GRAMMAR)
                .withSqlAnsi92SupportedLevel()
                .withSqlSchemasSupportedActions()
                .withSqlCatalogsSupportedActions()
                .withSqlSupportedPositionedCommands()
                .withSqlSubQueriesSupported(
                        FlightSql.SqlSupportedSubqueries.SQL_SUBQUERIES_IN_COMPARISONS,
                        FlightSql.SqlSupportedSubqueries.SQL_SUBQUERIES_IN_EXISTS,
                        FlightSql.SqlSupportedSubqueries.SQL_SUBQUERIES_IN_INS,
                        FlightSql.SqlSupportedSubqueries.SQL_SUBQUERIES_IN_QUANTIFIEDS)
                .withSqlSupportedUnions(
                        FlightSql.SqlSupportedUnions.SQL_UNION, FlightSql.SqlSupportedUnions.SQL_UNION_ALL)
                .withSqlOuterJoinSupportLevel(
                        FlightSql.SqlOuterJoinsSupportLevel.SQL_LIMITED_OUTER_JOINS,
                        FlightSql.SqlOuterJoinsSupportLevel.SQL_FULL_OUTER_JOINS)
                .withSqlSupportedResultSetTypes(FlightSql.SqlSupportedResultSetType.SQL_RESULT_SET_TYPE_FORWARD_ONLY);
    }

    /** 0 means that there is no limit or that it is not a fixed number. */
    private static void addLimits(SqlInfoBuilder builder) {
        builder.withSqlMaxBinaryLiteralLength(0)
                .withSqlMaxCharLiteralLength(SqlLimits.MAX_VALUE_BYTES)
                .withSqlMaxColumnNameLength(SqlLimits.MAX_NAME_LENGTH)
                .withSqlMaxColumnsInGroupBy(0)
                .withSqlMaxColumnsInIndex(0)
                .withSqlMaxColumnsInOrderBy(0)
                .withSqlMaxColumnsInSelect(SqlLimits.MAX_RESULT_COLUMN_COUNT)
                .withSqlMaxColumnsInTable(TableSchema.MAX_COLUMN_COUNT)
                .withSqlMaxConnections(0)
                .withSqlMaxCursorNameLength(0)
                .withSqlMaxIndexLength(0)
                .withSqlDbSchemaNameLength(SqlLimits.MAX_NAME_LENGTH)
                .withSqlMaxProcedureNameLength(0)
                .withSqlMaxCatalogNameLength(SqlLimits.MAX_NAME_LENGTH)
                .withSqlMaxRowSize(SqlLimits.MAX_WRITE_BYTES)
                .withSqlMaxRowSizeIncludesBlobs(true)
                .withSqlMaxStatementLength(SqlLimits.MAX_SQL_LENGTH)
                .withSqlMaxStatements(0)
                .withSqlMaxTableNameLength(SqlLimits.MAX_NAME_LENGTH)
                .withSqlMaxTablesInSelect(0)
                .withSqlMaxUsernameLength(0);
    }

    private static void addTransactionSupport(SqlInfoBuilder builder) {
        builder.withSqlTransactionsSupported(false)
                .withSqlDefaultTransactionIsolation(FlightSql.SqlTransactionIsolationLevel.SQL_TRANSACTION_NONE_VALUE)
                .withSqlSupportedTransactionsIsolationLevels(
                        FlightSql.SqlTransactionIsolationLevel.SQL_TRANSACTION_NONE)
                .withSqlDataDefinitionCausesTransactionCommit(false)
                .withSqlDataDefinitionsInTransactionsIgnored(false)
                .withSqlSavepointsSupported(false);
    }

    private static String getVersion(Class<?> type) {
        return Objects.requireNonNullElse(type.getPackage().getImplementationVersion(), "unknown");
    }
}
