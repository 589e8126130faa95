package io.mergepool.frontend.statement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.mergepool.protocol.RequestId;
import io.mergepool.protocol.StatementRecord;
import io.mergepool.store.InMemoryObjectStore;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StatementStoreTest {
    private final InMemoryObjectStore bucket = new InMemoryObjectStore();
    private final StatementStore store = new StatementStore(bucket, "statements/");

    @Test
    void deletesRecordsAndPartsOnlyAfterTheyExpire() {
        StatementRecord record = store.createRecord().setCompletedRowCount(1).build();
        store.replaceRecord(store.getRecordKey("shop", RequestId.getDefaultInstance()), null, record);
        store.writePart(store.getPartPrefix("parts", record), 0, ByteString.EMPTY);
        store.readProducerNumbers("parts", "p")
                .raiseBatchNumber("t", 1, record.getExpiryMillis())
                .join();

        sweepAllPartitions(record.getExpiryMillis() - StatementStore.RETENTION.toMillis());
        assertThat(bucket.list("statements/").join()).hasSize(3);
        sweepAllPartitions(record.getExpiryMillis());
        assertThat(bucket.list("statements/").join()).isEmpty();
    }

    private void sweepAllPartitions(long startMillis) {
        LongStream.range(0, 256)
                .forEach(index ->
                        store.deleteExpiredObjects(startMillis + index * StatementStore.SWEEP_INTERVAL.toMillis()));
    }
}
