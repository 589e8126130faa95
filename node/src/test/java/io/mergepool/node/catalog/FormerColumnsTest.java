package io.mergepool.node.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.CatalogTable;
import io.mergepool.protocol.ColumnMessage;
import io.mergepool.protocol.TypeKind;
import org.junit.jupiter.api.Test;

class FormerColumnsTest {
    @Test
    void removesUnusedNamesFirstAtTheLimit() {
        CatalogTable.Builder entry =
                CatalogTable.newBuilder().addColumnNames("Amount").addColumnNames("c");
        entry.getSchemaBuilder().addColumnsBuilder().setKind(TypeKind.INT);
        entry.getSchemaBuilder().addColumnsBuilder().setKind(TypeKind.INT);

        FormerColumns.recordColumn(entry, 0);
        FormerColumns.recordColumn(entry, 0);
        for (int index = 0; index < FormerColumns.MAX_COUNT; index++) {
            FormerColumns.recordColumn(entry.setColumnNames(1, "c" + index), 1);
        }

        assertThat(entry.getFormerColumnsList())
                .extracting(ColumnMessage::getName)
                .hasSize(FormerColumns.MAX_COUNT)
                .startsWith("amount", "c1");
    }
}
