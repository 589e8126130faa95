package io.mergepool.postgres.session;

import com.google.common.collect.Lists;
import io.mergepool.frontend.statement.Transaction;
import io.mergepool.postgres.wire.SqlState;
import io.mergepool.query.Session;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The transaction of a connection: explicit after BEGIN, and otherwise implicit until the next ReadyForQuery. */
final class TransactionBlock {
    private static final int MAX_SAVEPOINT_COUNT = 2000;

    /** From here on, a savepoint replaces the last one if that has its name. pgjdbc's autosave sets one before each statement. */
    private static final int MAX_UNREPLACED_SAVEPOINT_COUNT = 1000;

    /**
     * @param settings null if it has been replaced, and its replacement released
     * @param replacedCount the savepoints of this name directly before it whose state is gone
     */
    private record Savepoint(String name, SessionSettings.@Nullable State settings, long replacedCount) {}

    private final Session session;
    private final SessionSettings settings;
    private final PreparedObjects objects;
    private final List<Savepoint> savepoints = new ArrayList<>();
    private SessionSettings.State committedSettings;
    private @Nullable Transaction transaction;
    private boolean isExplicit;
    private boolean isFailed;
    private @Nullable RuntimeException abortCause;

    TransactionBlock(Session session, SessionSettings settings, PreparedObjects objects) {
        this.session = session;
        this.settings = settings;
        this.objects = objects;
        this.committedSettings = settings.getState();
    }

    /** Returns the status byte of ReadyForQuery. */
    char getStatus() {
        return isFailed ? 'E' : isExplicit ? 'T' : 'I';
    }

    boolean isFailed() {
        return isFailed;
    }

    /** Returns whether a statement that commits by itself would split this transaction. */
    boolean isOpen() {
        return isExplicit || getWriteCount() > 0;
    }

    private long getWriteCount() {
        return transaction == null ? 0 : transaction.getWriteCount();
    }

    Transaction getTransaction() {
        if (transaction == null) {
            transaction = new Transaction(session);
        }
        return transaction;
    }

    void checkAllowed(SqlCommand command) {
        if (isFailed
                && !(command instanceof SqlCommand.Commit
                        || command instanceof SqlCommand.Rollback
                        || command instanceof SqlCommand.RollbackToSavepoint
                        || command instanceof SqlCommand.Empty)) {
            throw SqlState.IN_FAILED_SQL_TRANSACTION.createError(
                    "The transaction has failed; statements are refused until ROLLBACK");
        }
    }

    void checkWritable() {
        if (settings.getValue(SessionSettings.READ_ONLY).equals("on")) {
            throw SqlState.READ_ONLY_SQL_TRANSACTION.createError("A read-only transaction cannot change a table");
        }
    }

    void beginTransaction() {
        isExplicit = true;
    }

    void commitTransaction() {
        isExplicit = false;
        if (abortCause != null) {
            throw abortCause;
        }
        objects.closePortals();
        if (transaction != null) {
            transaction.commitChanges();
        }
        settings.clearLocalValues();
        committedSettings = settings.getState();
        discardTransaction();
    }

    boolean hasImplicitWrites() {
        return !isExplicit && getWriteCount() > 0;
    }

    void commitIfImplicit() {
        if (!isExplicit) {
            commitTransaction();
        }
    }

    /** Drops all that is not committed. */
    void discardTransaction() {
        objects.closePortals();
        discardChanges();
        settings.restoreState(committedSettings);
        isExplicit = false;
        isFailed = false;
        abortCause = null;
    }

    private void discardChanges() {
        if (transaction != null) {
            transaction.close();
            transaction = null;
        }
        savepoints.clear();
    }

    void failTransaction() {
        if (!isExplicit) {
            discardTransaction();
            return;
        }
        isFailed = true;
        if (savepoints.isEmpty()) {
            discardChanges();
        }
    }

    /** Frees the rows, savepoints and portals. Until the transaction ends, {@code cause} is the error of each statement, and of a commit. */
    void abortTransaction(RuntimeException cause) {
        objects.closePortals();
        discardChanges();
        isFailed = isExplicit;
        abortCause = cause;
    }

    @Nullable
    RuntimeException getAbortCause() {
        return abortCause;
    }

    void createSavepoint(String name) {
        if (!isExplicit) {
            throw SqlState.NO_ACTIVE_SQL_TRANSACTION.createError(
                    "SAVEPOINT needs a transaction that BEGIN has started");
        }
        if (savepoints.size() >= MAX_UNREPLACED_SAVEPOINT_COUNT
                && savepoints.getLast().name().equals(name)) {
            replaceLastSavepoint();
            return;
        }
        if (savepoints.size() == MAX_SAVEPOINT_COUNT) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
                    "The transaction has its limit of %d savepoints".formatted(MAX_SAVEPOINT_COUNT));
        }
        getTransaction().createSavepoint();
        savepoints.add(new Savepoint(name, settings.getState(), 0));
    }

    private void replaceLastSavepoint() {
        Savepoint replaced = savepoints.removeLast();
        getTransaction().releaseSavepoint();
        try {
            getTransaction().createSavepoint();
        } catch (RuntimeException error) {
            // A rollback would otherwise reach an earlier savepoint of this name.
            abortTransaction(error);
            throw error;
        }
        savepoints.add(new Savepoint(replaced.name(), settings.getState(), replaced.replacedCount() + 1));
    }

    void releaseSavepoint(String name) {
        int index = findSavepointIndex(name);
        long replacedCount = savepoints.get(index).replacedCount();
        if (replacedCount == 0) {
            removeSavepoints(index);
        } else {
            removeSavepoints(index + 1);
            savepoints.set(index, new Savepoint(name, null, replacedCount - 1));
        }
    }

    void rollBackToSavepoint(String name) {
        int index = findSavepointIndex(name);
        SessionSettings.State state = savepoints.get(index).settings();
        if (state == null) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
                    "Savepoint %s was replaced by a later one of that name, because the transaction had %d savepoints"
                            .formatted(name, MAX_UNREPLACED_SAVEPOINT_COUNT));
        }
        settings.restoreState(state);
        removeSavepoints(index + 1);
        getTransaction().rollBackToSavepoint();
        isFailed = false;
    }

    private void removeSavepoints(int retainedCount) {
        while (savepoints.size() > retainedCount) {
            savepoints.removeLast();
            getTransaction().releaseSavepoint();
        }
    }

    private int findSavepointIndex(String name) {
        int index = Lists.transform(savepoints, Savepoint::name).lastIndexOf(name);
        if (index < 0) {
            throw SqlState.INVALID_SAVEPOINT_SPECIFICATION.createError("Savepoint %s does not exist".formatted(name));
        }
        return index;
    }
}
