package io.mergepool.frontend.flight;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import io.mergepool.common.Identifiers;
import io.mergepool.frontend.arrow.ArrowSchemas;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.memory.MemoryUse;
import io.mergepool.query.Session;
import io.mergepool.query.TableDefinition;
import io.mergepool.query.expression.LikePattern;
import io.mergepool.sql.parse.TableNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.flight.sql.FlightSqlProducer.Schemas;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetDbSchemas;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetPrimaryKeys;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetSqlInfo;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetTables;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetXdbcTypeInfo;
import org.apache.arrow.vector.types.pojo.Schema;

/** Answers Flight SQL's metadata commands for one tenant. */
final class MetadataQueries {
    private static final String TABLE_TYPE = "TABLE";
    private static final String CATALOG = TableNames.CATALOG_NAME;
    private static final String SCHEMA = TableNames.SCHEMA_NAME;

    /** In a row, and twice while the result's message is built. */
    private static final int SCHEMA_COPY_COUNT = 3;

    private MetadataQueries() {}

    static ByteString getEncodedSchema(Any command) {
        return ArrowSchemas.encodeSchema(getSchema(command));
    }

    private static Schema getSchema(Any command) {
        String typeName = FlightMessages.getTypeName(command);
        if (typeName.startsWith("CommandGet")) {
            FlightMessages.checkArgumentSize(typeName, command.getValue());
        }
        return switch (typeName) {
            case "CommandGetSqlInfo" -> Schemas.GET_SQL_INFO_SCHEMA;
            case "CommandGetXdbcTypeInfo" -> Schemas.GET_TYPE_INFO_SCHEMA;
            case "CommandGetCatalogs" -> Schemas.GET_CATALOGS_SCHEMA;
            case "CommandGetDbSchemas" -> Schemas.GET_SCHEMAS_SCHEMA;
            case "CommandGetTableTypes" -> Schemas.GET_TABLE_TYPES_SCHEMA;
            case "CommandGetTables" ->
                FlightMessages.parseMessage(CommandGetTables.parser(), command.getValue())
                                .getIncludeSchema()
                        ? Schemas.GET_TABLES_SCHEMA
                        : Schemas.GET_TABLES_SCHEMA_NO_SCHEMA;
            case "CommandGetPrimaryKeys" -> Schemas.GET_PRIMARY_KEYS_SCHEMA;
            case "CommandGetImportedKeys", "CommandGetExportedKeys", "CommandGetCrossReference" ->
                Schemas.GET_CROSS_REFERENCE_SCHEMA;
            default -> throw FlightMessages.createUnimplemented(typeName);
        };
    }

    static List<Flight.FlightData> runQuery(Any command, Session session) {
        Schema schema = getSchema(command);
        ByteString body = command.getValue();
        MessageCollector collector = new MessageCollector();
        switch (FlightMessages.getTypeName(command)) {
            case "CommandGetSqlInfo" ->
                ServerInformation.sendSqlInfo(FlightMessages.parseMessage(CommandGetSqlInfo.parser(), body), collector);
            case "CommandGetXdbcTypeInfo" ->
                collector.addRows(
                        schema,
                        ServerInformation.listTypes(
                                FlightMessages.parseMessage(CommandGetXdbcTypeInfo.parser(), body)));
            case "CommandGetCatalogs" -> collector.addRows(schema, List.of(List.of(CATALOG)));
            case "CommandGetTableTypes" -> collector.addRows(schema, List.of(List.of(TABLE_TYPE)));
            case "CommandGetDbSchemas" -> {
                CommandGetDbSchemas request = FlightMessages.parseMessage(CommandGetDbSchemas.parser(), body);
                boolean isSelected = (!request.hasCatalog() || Identifiers.isSameName(request.getCatalog(), CATALOG))
                        && (!request.hasDbSchemaFilterPattern()
                                || compilePattern(request.getDbSchemaFilterPattern())
                                        .test(SCHEMA));
                collector.addRows(schema, isSelected ? List.of(List.of(CATALOG, SCHEMA)) : List.of());
            }
            case "CommandGetTables" -> {
                try (MemoryReservation memory = session.createReservation(MemoryUse.INGEST)) {
                    collector.addRows(
                            schema,
                            listTables(FlightMessages.parseMessage(CommandGetTables.parser(), body), session, memory));
                }
            }
            case "CommandGetPrimaryKeys" ->
                collector.addRows(
                        schema,
                        listKeyColumns(FlightMessages.parseMessage(CommandGetPrimaryKeys.parser(), body), session));
            // There are no foreign keys.
            default -> collector.addRows(schema, List.of());
        }
        return collector.getMessages();
    }

    private static List<List<?>> listTables(CommandGetTables request, Session session, MemoryReservation memory) {
        if ((request.hasCatalog() && !Identifiers.isSameName(request.getCatalog(), CATALOG))
                || (request.hasDbSchemaFilterPattern()
                        && !compilePattern(request.getDbSchemaFilterPattern()).test(SCHEMA))
                || (request.getTableTypesCount() > 0
                        && !request.getTableTypesList().contains(TABLE_TYPE))) {
            return List.of();
        }
        Predicate<String> nameFilter =
                compilePattern(request.hasTableNameFilterPattern() ? request.getTableNameFilterPattern() : "%");
        return session.warehouse().readCatalog().listTables().stream()
                .filter(table -> nameFilter.test(table.name()))
                .sorted(Comparator.comparing(TableDefinition::name))
                .<List<?>>map(table -> request.getIncludeSchema()
                        ? List.of(CATALOG, SCHEMA, table.name(), TABLE_TYPE, serializeSchema(table, memory))
                        : List.of(CATALOG, SCHEMA, table.name(), TABLE_TYPE))
                .toList();
    }

    private static byte[] serializeSchema(TableDefinition table, MemoryReservation memory) {
        byte[] message = ArrowSchemas.createTableSchema(table.schema()).serializeAsMessage();
        memory.reserveBytes((long) SCHEMA_COPY_COUNT * message.length);
        return message;
    }

    private static List<List<?>> listKeyColumns(CommandGetPrimaryKeys request, Session session) {
        List<List<?>> rows = new ArrayList<>();
        if ((!request.hasCatalog() || Identifiers.isSameName(request.getCatalog(), CATALOG))
                && (!request.hasDbSchema() || Identifiers.isSameName(request.getDbSchema(), SCHEMA))) {
            session.warehouse().readCatalog().findTable(request.getTable()).ifPresent(table -> {
                for (int columnIndex : table.schema().keyColumnIndexes()) {
                    String columnName =
                            table.schema().columns().get(columnIndex).name();
                    rows.add(List.of(
                            CATALOG, SCHEMA, table.name(), columnName, rows.size() + 1, table.name() + "_pkey"));
                }
            });
        }
        return rows;
    }

    private static Predicate<String> compilePattern(String pattern) {
        LikePattern compiled = LikePattern.compile(Identifiers.normalizeName(pattern), "\\");
        return name -> compiled.matches(Identifiers.normalizeName(name));
    }
}
