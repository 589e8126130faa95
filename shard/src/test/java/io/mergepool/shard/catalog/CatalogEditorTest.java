package io.mergepool.shard.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import io.mergepool.common.ErrorReason;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.CommitRequest;
import io.mergepool.protocol.TenantTable;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages are in the text format. The tenant has version 1, and its table t has version 2. */
class CatalogEditorTest {
    private static final String SCHEMA =
            "schema { columns { name: 'id' kind: INT } columns { name: 'v' kind: INT } key_column_indexes: 0 }";

    private StreamCatalog catalog = StreamCatalog.EMPTY;

    CatalogEditorTest() throws IOException {
        applyEdit("create_tenant { token_hash: '%s' }".formatted("a".repeat(32)));
        createTable("t", 1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            create_table { table_id: 3 } | Table T already exists
            create_table { table_id: 3 shard_count: 0 } | shard_count=0
            rename_table { new_name: 'U' } | Table U already exists
            add_column { column { name: 'V' kind: INT } } | already has a column V
            add_column { column { name: '_seq' kind: INT } } | reserved
            drop_column { name: 'id' } | Key column id
            drop_column { name: 'w' } | has no column 'w'
            rename_column { name: 'v' new_name: 'ID' } | already has a column ID
            table_id: 2 drop_table {} | was replaced
            set_token { token_hash: 'b' } | size=1
            set_token { token_hash: 'b' max_token_version: 0 } | max_token_version=0
            """)
    void refusesInvalidEdit(String change, String expectedMessage) throws IOException {
        createTable("u", 2);

        assertThatThrownBy(() -> applyEdit("table_name: 'T' " + change))
                .isInstanceOf(MergepoolException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "create_tenant {}",
                "table_name: 't' create_table { table_id: 2 ignores_existing: true }",
                "table_name: 'u' ignores_missing_table: true drop_table {}",
                "table_name: 't' add_column { column { name: 'v' } ignores_existing: true }",
                "table_name: 't' drop_column { name: 'w' ignores_missing: true }",
                "table_id: 1 drop_partitions { retention_version: 1 }"
            })
    void acceptsEditWithoutChange(String edit) throws IOException {
        applyEdit(edit);

        assertThat(catalog.getVersion()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            set_retention { retention_days: 1 } | false | false
            add_column { column { name: 'w' kind: INT } } | false | true
            drop_partitions {} | false | true
            drop_column { name: 'v' } | true | true
            rename_column { name: 'v' new_name: 'w' } | true | true
            rename_table { new_name: 'u' } | true | true
            drop_table {} | true | true
            delete_tenant {} | true | true
            """)
    void refusesRecordThatEditOutdates(String change, boolean isWriteStale, boolean isReadStale) throws IOException {
        applyEdit("table_name: 't' " + change);

        assertThat(isStale("writes { table_id: 1 } catalog_precondition { catalog_version: 2 }"))
                .isEqualTo(isWriteStale);
        assertThat(isStale("catalog_precondition { catalog_version: 2 read_table_ids: 1 }"))
                .isEqualTo(isReadStale);
    }

    @Test
    void storesReusedColumnNameWithSuffix() throws IOException {
        applyEdit("table_name: 't' drop_column { name: 'v' }");
        applyEdit("table_name: 't' add_column { column { name: 'v' kind: BIGINT } }");

        TenantTable table = catalog.listTenants().getFirst().findTable("t").orElseThrow();
        assertThat(table.getSchema().getColumns(2).getName()).isEqualTo("v_2");
        assertThat(TableColumns.getVisibleSchema(table).listVisibleIndexes()).containsExactly(0, 2);
        assertThat(table.getFormerColumnsCount()).isOne();
    }

    @Test
    void limitsTablesOfTenant() throws IOException {
        for (int tableId = 2; tableId <= CatalogEditor.MAX_TABLES_PER_TENANT; tableId++) {
            createTable("t" + tableId, tableId);
        }

        assertThatThrownBy(() -> createTable("u", 5000)).hasMessageContaining("limit of 1000 tables");
    }

    private boolean isStale(String fields) throws IOException {
        try {
            CatalogPreconditions.checkPrecondition(
                    catalog,
                    TextFormat.parse("record { tenant_name: 'shop' tenant_id: 1 } " + fields, CommitRequest.class));
            return false;
        } catch (MergepoolException error) {
            assertThat(error.getReason()).isEqualTo(ErrorReason.STALE_CATALOG);
            return true;
        }
    }

    private void createTable(String name, long tableId) throws IOException {
        applyEdit("table_name: '%s' create_table { table_id: %d %s }".formatted(name, tableId, SCHEMA));
    }

    private void applyEdit(String edit) throws IOException {
        catalog = CatalogEditor.evaluateEdit(catalog, "shop", 1, TextFormat.parse(edit, CatalogEdit.class))
                .map(catalog::applyChange)
                .orElse(catalog);
    }
}
