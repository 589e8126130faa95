package io.mergepool.postgres.session;

import io.mergepool.memory.MemoryReservation;
import io.mergepool.postgres.wire.ResultField;
import io.mergepool.postgres.wire.SqlState;
import io.mergepool.query.value.SqlErrors;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The prepared statements and portals of a connection. The empty name is that of the unnamed one, which is replaced silently. */
final class PreparedObjects implements AutoCloseable {
    private final Map<String, PreparedCommand> statementsByName = new HashMap<>();
    private final Map<String, Portal> portalsByName = new HashMap<>();
    private final MemoryReservation memory;

    PreparedObjects(MemoryReservation memory) {
        this.memory = memory;
    }

    void addStatement(String name, PreparedCommand statement) {
        if (!name.isEmpty() && statementsByName.containsKey(name)) {
            throw SqlState.DUPLICATE_PREPARED_STATEMENT.createError(
                    "Prepared statement %s already exists".formatted(SqlErrors.quoteValue(name)));
        }
        closeStatement(name);
        memory.reserveBytes(statement.sizeBytes);
        statement.isReserved = true;
        statementsByName.put(name, statement);
    }

    /** Call it before {@code fields} are sent. Those of {@code SELECT *} can be a thousand times as large as the statement. */
    void setAnnouncedFields(PreparedCommand statement, List<ResultField> fields) {
        if (statement.isReserved) {
            memory.resizeReservation(memory.getUsedBytes()
                    - statement.estimateTotalBytes()
                    + statement.sizeBytes
                    + ResultField.estimateSizeBytes(fields));
        }
        statement.announcedFields = fields;
    }

    PreparedCommand getStatement(String name) {
        PreparedCommand statement = statementsByName.get(name);
        if (statement == null) {
            throw SqlState.INVALID_SQL_STATEMENT_NAME.createError(
                    "Prepared statement %s does not exist".formatted(SqlErrors.quoteValue(name)));
        }
        return statement;
    }

    void closeStatement(String name) {
        PreparedCommand statement = statementsByName.remove(name);
        if (statement != null) {
            statement.isReserved = false;
            memory.releaseBytes(statement.estimateTotalBytes());
        }
    }

    void closeStatements() {
        List.copyOf(statementsByName.keySet()).forEach(this::closeStatement);
    }

    void addPortal(String name, Portal portal) {
        if (!name.isEmpty() && portalsByName.containsKey(name)) {
            throw SqlState.DUPLICATE_CURSOR.createError(
                    "Portal %s already exists".formatted(SqlErrors.quoteValue(name)));
        }
        closePortal(name);
        memory.reserveBytes(portal.sizeBytes);
        portalsByName.put(name, portal);
    }

    Portal getPortal(String name) {
        Portal portal = portalsByName.get(name);
        if (portal == null) {
            throw SqlState.INVALID_CURSOR_NAME.createError(
                    "Portal %s does not exist".formatted(SqlErrors.quoteValue(name)));
        }
        return portal;
    }

    boolean hasPortals() {
        return !portalsByName.isEmpty();
    }

    void closePortal(String name) {
        Portal portal = portalsByName.remove(name);
        if (portal != null) {
            portal.close();
            memory.releaseBytes(portal.sizeBytes);
        }
    }

    void closePortals() {
        List.copyOf(portalsByName.keySet()).forEach(this::closePortal);
    }

    @Override
    public void close() {
        closePortals();
        memory.close();
    }
}
