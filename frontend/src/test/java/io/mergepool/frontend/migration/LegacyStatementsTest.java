package io.mergepool.frontend.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.StoredMessages;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.3.0 computed these keys and encoded these objects. */
class LegacyStatementsTest {
    private static final long TENANT_ID = 7;
    private static final long EXPIRY_MILLIS = 4_102_444_800_000L;
    private static final RequestId REQUEST_ID = RequestId.newBuilder()
            .setProducerId("p")
            .setBatchNumber(3)
            .setFingerprint(-5)
            .build();

    private static final String RECORD_KEY =
            "statements/2a/tenant-shop/0000000000000007/2a3da4f9c34f161c1fb9baf376c7b913f15b98848065a23d4db895cc69ee1e99";
    private static final String PRODUCER_KEY =
            "statements/fd/tenant-shop/0000000000000007/producers/fd6056fd6ac947c5211b88d21d5a99e12b68cebeba9d568bfd74062600b4ebb1";
    private static final String PART_KEY = "statements/01/tenant-shop/0000000000000007/parts/" + EXPIRY_MILLIS + "-a-0";

    private static final String COMPLETED_RECORD = "030a01611080b08fe6b2771a017420014809c30c7e45";
    private static final String ABORTED_RECORD = "030a01611080b08fe6b2771a01742001520b0a094e4f545f464f554e442bd59419";
    private static final String UNAPPLIED_RECORD = "030a01611080b08fe6b2771a017420012a0230012d006780";
    private static final String PARTLY_APPLIED_RECORD =
            "030a01611080b08fe6b2771a017420015a100a0e504152544c595f4150504c494544866db388";
    private static final String PRODUCER_RECORD = "030a0e0a0174120908031080b08fe6b27797ea8e53";

    private final InMemoryObjectStore bucket = new InMemoryObjectStore();
    private final LegacyStatements statements = new LegacyStatements(bucket, "statements/");

    private void putObject(String key, String hexBody) {
        bucket.put(key, ByteBuffer.wrap(HexFormat.of().parseHex(hexBody))).join();
    }

    private OptionalLong findRowCount(long tenantId) {
        return statements.findRowCount("shop", tenantId, REQUEST_ID, _ -> OptionalLong.empty());
    }

    private void putAllKindsOfObjects() {
        putObject(RECORD_KEY, COMPLETED_RECORD);
        putObject(PRODUCER_KEY, PRODUCER_RECORD);
        putObject(PART_KEY, "00");
    }

    private List<ObjectStore.ObjectSummary> listObjects() {
        return bucket.list("statements/").join();
    }

    @Test
    void returnsResultsOnlyToTheirTenant() {
        putAllKindsOfObjects();

        assertThat(findRowCount(TENANT_ID)).hasValue(9);
        assertThat(findRowCount(TENANT_ID + 1)).isEmpty();
        assertThat(statements.findLastBatchNumber("shop", TENANT_ID, "p", "T")).hasValue(3);
        assertThat(statements.findLastBatchNumber("shop", TENANT_ID, "p", "")).hasValue(3);
        assertThat(statements.findLastBatchNumber("shop", TENANT_ID, "p", "u")).isEmpty();
        assertThat(statements.findLastBatchNumber("shop", TENANT_ID + 1, "p", ""))
                .isEmpty();
    }

    @Test
    void takesAbortedOrExpiredStatementForNewOne() {
        putObject(RECORD_KEY, ABORTED_RECORD);
        assertThat(findRowCount(TENANT_ID)).isEmpty();

        StatementRecord expired = StatementRecord.newBuilder()
                .setExpiryMillis(1)
                .setCompletedRowCount(9)
                .build();
        bucket.put(RECORD_KEY, ByteBuffer.wrap(StoredMessages.encodeVersion4Message(expired)))
                .join();
        assertThat(findRowCount(TENANT_ID)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {UNAPPLIED_RECORD, PARTLY_APPLIED_RECORD})
    void refusesStatementThatWasNotCompleted(String record) {
        putObject(RECORD_KEY, record);

        assertThatThrownBy(() -> findRowCount(TENANT_ID))
                .matches(error -> MergepoolException.hasCode(error, ErrorCode.INVALID_ARGUMENT))
                .hasMessageContainingAll("batch_number=3", "table t");
    }

    @Test
    void deletesObjectsOnlyAfterTheyExpire() {
        putAllKindsOfObjects();

        sweepAllPartitions(EXPIRY_MILLIS - LegacyStatements.RETENTION.toMillis());
        assertThat(listObjects()).hasSize(3);
        sweepAllPartitions(EXPIRY_MILLIS);
        assertThat(listObjects()).isEmpty();
    }

    @Test
    void deletesObjectsOfOneTenant() {
        putAllKindsOfObjects();

        statements.deleteTenantObjects("sho");
        assertThat(listObjects()).hasSize(3);
        statements.deleteTenantObjects("shop");
        assertThat(listObjects()).isEmpty();
    }

    private void sweepAllPartitions(long startMillis) {
        LongStream.range(0, 256)
                .forEach(index -> statements.deleteExpiredObjects(
                        startMillis + index * LegacyStatements.SWEEP_INTERVAL.toMillis()));
    }
}
