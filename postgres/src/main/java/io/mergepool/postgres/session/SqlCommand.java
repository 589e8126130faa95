package io.mergepool.postgres.session;

import io.mergepool.postgres.copy.CopyFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One statement, classified by the component that runs it. */
sealed interface SqlCommand {
    record Empty() implements SqlCommand {}

    /** A statement of the SQL engine. {@code tag} is that of CommandComplete, without a row count. */
    record Engine(String sql, String tag) implements SqlCommand {}

    record Begin(Map<String, String> modes) implements SqlCommand {}

    record Commit() implements SqlCommand {}

    record Rollback() implements SqlCommand {}

    record CreateSavepoint(String name) implements SqlCommand {}

    record ReleaseSavepoint(String name) implements SqlCommand {}

    record RollbackToSavepoint(String name) implements SqlCommand {}

    record SetSettings(Map<String, String> valuesByName, boolean isLocal) implements SqlCommand {}

    /** {@code name} is null for all settings. */
    record ResetSetting(@Nullable String name, boolean isLocal, String tag) implements SqlCommand {}

    record ShowSetting(String name) implements SqlCommand {}

    /** {@code name} is null for all prepared statements. */
    record Deallocate(@Nullable String name) implements SqlCommand {}

    record DiscardAll() implements SqlCommand {}

    record CopyIn(String tableName, List<String> columnNames, CopyFormat format) implements SqlCommand {}

    record CopyOut(String sql, CopyFormat format) implements SqlCommand {}
}
