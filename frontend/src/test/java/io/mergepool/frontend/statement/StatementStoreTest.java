package io.mergepool.frontend.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.TransferClass;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementStoreTest {
    private final InMemoryObjectStore bucket = new InMemoryObjectStore();
    private Duration clockOffset = Duration.ZERO;
    private final InstantSource clock = () -> Instant.now().plus(clockOffset);
    private final StatementStore store = new StatementStore(bucket, "statements/", clock);

    @Test
    void deletesRecordsAndPartsOnlyAfterTheyExpire() {
        StatementRecord record = store.createRecord().setCompletedRowCount(1).build();
        store.replaceRecord(store.getRecordKey("shop", RequestId.getDefaultInstance()), null, record);
        store.writePart(store.getPartPrefix("parts", record), 0, ByteString.EMPTY);
        store.readProducerNumbers("parts", "p")
                .raiseBatchNumber("t", 1, record.getExpiryMillis(), TransferClass.CRITICAL)
                .join();

        sweepAllPartitions(record.getExpiryMillis() - StatementStore.RETENTION.toMillis());
        assertThat(bucket.list("statements/").join()).hasSize(3);
        sweepAllPartitions(record.getExpiryMillis());
        assertThat(bucket.list("statements/").join()).isEmpty();
    }

    @Test
    void limitsReserveOfFullStoreForEveryWriteOfBatchNumber() {
        List<TransferClass> effectiveClasses = new ArrayList<>();
        StatementStore observedStore = new StatementStore(
                Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
                    if (arguments[arguments.length - 1] instanceof TransferClass uploadClass) {
                        boolean hasIfMatch = method.getName().equals("putIfMatch");
                        effectiveClasses.add(TransferClass.classifyUpload(hasIfMatch, !hasIfMatch, 100, uploadClass));
                    }
                    return method.invoke(bucket, arguments);
                }),
                "statements/");

        for (long batchNumber = 1; batchNumber <= 2; batchNumber++) {
            observedStore
                    .readProducerNumbers("shop", "p")
                    .raiseBatchNumber("t", batchNumber, Long.MAX_VALUE, TransferClass.CRITICAL)
                    .join();
        }

        assertThat(effectiveClasses).containsExactly(TransferClass.CRITICAL, TransferClass.CRITICAL);
    }

    @Test
    void limitsReserveOfFullStoreForAllRecordsButDropTable() {
        List<Object> uploadClasses = new ArrayList<>();
        StatementStore observedStore = new StatementStore(
                Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
                    uploadClasses.add(arguments[arguments.length - 1]);
                    return method.invoke(bucket, arguments);
                }),
                "statements/");

        observedStore.writePart("parts/", 0, ByteString.EMPTY);
        observedStore.replaceRecord(
                "update",
                null,
                store.createRecord()
                        .setChanges(StatementRecord.Changes.getDefaultInstance())
                        .build());
        observedStore.replaceRecord(
                "insert", null, store.createRecord().setCompletedRowCount(1).build());
        observedStore.replaceRecord(
                "drop", null, store.createRecord().setDropsTable(true).build());

        assertThat(uploadClasses)
                .containsExactly(
                        TransferClass.CRITICAL,
                        TransferClass.CRITICAL,
                        TransferClass.MAINTENANCE,
                        TransferClass.CONTROL);
    }

    @Test
    void sweepDeletesNothingThatWasAcknowledgedAfterItsRead() {
        StatementRecord record = store.createRecord().setCompletedRowCount(1).build();
        String key = store.getRecordKey("shop", RequestId.getDefaultInstance());
        store.replaceRecord(key, null, record.toBuilder().setExpiryMillis(1).build());
        store.readProducerNumbers("shop", "p")
                .raiseBatchNumber("t", 1, 1, TransferClass.CRITICAL)
                .join();
        List<Runnable> writes = List.of(
                () -> store.replaceRecord(key, store.readRecord(key), record),
                () -> store.readProducerNumbers("shop", "p")
                        .raiseBatchNumber("t", 2, record.getExpiryMillis(), TransferClass.CRITICAL)
                        .join());
        StatementStore sweeper = new StatementStore(
                Reflection.newProxy(ObjectStore.class, (proxy, method, arguments) -> {
                    if (method.getName().equals("withoutRetries")) {
                        return proxy;
                    }
                    if (method.getName().equals("delete")) {
                        for (Object deletedKey : (List<?>) arguments[0]) {
                            assertThatThrownBy(writes.get(deletedKey.equals(key) ? 0 : 1)::run)
                                    .matches(error -> MergepoolException.hasCode(error, ErrorCode.UNAVAILABLE));
                        }
                    }
                    return method.invoke(bucket, arguments);
                }),
                "statements/");

        sweepAllPartitions(sweeper);

        assertThat(bucket.list("statements/").join()).isEmpty();
        writes.forEach(Runnable::run);
        assertThat(store.readRecord(key).record()).isEqualTo(record);
        assertThat(store.readProducerNumbers("shop", "p").findLastBatchNumber("t"))
                .hasValue(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sweepSendsOneDeleteForEachMarker(boolean isProducerRecord) {
        writeRecord(isProducerRecord, 1);
        AtomicInteger deleteCount = new AtomicInteger();
        ObjectStore singleAttempts = interceptStore(bucket, "delete", () -> {
            deleteCount.incrementAndGet();
            sweepAllPartitions(store);
            assertThat(bucket.list("statements/").join())
                    .as("the marker after a concurrent sweep")
                    .hasSize(1);
        });
        ObjectStore retryingStore = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            assertThat(method.getName()).as("a request that may be sent twice").isNotEqualTo("delete");
            return method.getName().equals("withoutRetries") ? singleAttempts : method.invoke(bucket, arguments);
        });

        sweepAllPartitions(new StatementStore(retryingStore, "statements/", clock));

        assertThat(deleteCount).hasValue(1);
        assertThat(bucket.list("statements/").join()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sweepThatIsPausedBeyondDeadlineKeepsNewRecord(boolean isProducerRecord) {
        writeRecord(isProducerRecord, 1);
        ObjectStore pausingStore = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            Object response = method.invoke(bucket, arguments);
            if (method.getName().equals("putIfMatch")) {
                clockOffset = Duration.ofMinutes(6);
                writeRecord(isProducerRecord, Long.MAX_VALUE);
            }
            return response;
        });

        sweepAllPartitions(new StatementStore(pausingStore, "statements/", clock));

        assertThat(clockOffset).isPositive();
        assertThat(bucket.list("statements/").join()).hasSize(1);
    }

    private void writeRecord(boolean isProducerRecord, long expiryMillis) {
        if (isProducerRecord) {
            store.readProducerNumbers("shop", "p")
                    .raiseBatchNumber("t", 1, expiryMillis, TransferClass.CRITICAL)
                    .join();
        } else {
            String key = store.getRecordKey("shop", RequestId.getDefaultInstance());
            store.replaceRecord(
                    key,
                    store.readRecord(key),
                    store.createRecord().setExpiryMillis(expiryMillis).build());
        }
    }

    private static ObjectStore interceptStore(ObjectStore target, String methodName, Runnable action) {
        return Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            if (method.getName().equals(methodName)) {
                action.run();
            }
            return method.invoke(target, arguments);
        });
    }

    private static void sweepAllPartitions(StatementStore sweeper) {
        LongStream.range(1, 257)
                .forEach(index -> sweeper.deleteExpiredObjects(index * StatementStore.SWEEP_INTERVAL.toMillis()));
    }

    @Test
    void raisesBatchNumberAfterManyOtherStatementsOfProducer() {
        AtomicInteger otherCount = new AtomicInteger();
        StatementStore slowStore = new StatementStore(
                Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
                    if (method.getName().startsWith("putIf") && otherCount.incrementAndGet() <= 30) {
                        store.readProducerNumbers("shop", "p")
                                .raiseBatchNumber("t" + otherCount, 1, Long.MAX_VALUE, TransferClass.CRITICAL)
                                .join();
                    }
                    return method.invoke(bucket, arguments);
                }),
                "statements/");

        slowStore
                .readProducerNumbers("shop", "p")
                .raiseBatchNumber("u", 2, Long.MAX_VALUE, TransferClass.CRITICAL)
                .join();

        assertThat(store.readProducerNumbers("shop", "p").findLastBatchNumber("u"))
                .hasValue(2);
    }

    private void sweepAllPartitions(long startMillis) {
        LongStream.range(0, 256)
                .forEach(index ->
                        store.deleteExpiredObjects(startMillis + index * StatementStore.SWEEP_INTERVAL.toMillis()));
    }
}
