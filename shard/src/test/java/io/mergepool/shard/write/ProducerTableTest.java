package io.mergepool.shard.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.protocol.Manifest;
import io.mergepool.protocol.ProducerState;
import io.mergepool.protocol.RequestId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProducerTableTest {
    private static ProducerState createBatch(long producerIndex, long batchNumber) {
        return ProducerTable.createState(RequestId.newBuilder()
                .setProducerId("producer" + producerIndex)
                .setBatchNumber(batchNumber)
                .build());
    }

    @Test
    void recognizesLatestAndEarlierBatches() {
        ProducerTable table = new ProducerTable(Manifest.getDefaultInstance());
        table.recordBatch(createBatch(1, 5).toBuilder().setChangedRowCount(3).build());

        assertThat(table.findDuplicate(createBatch(1, 4))).hasValue(0);
        assertThat(table.findDuplicate(createBatch(1, 5))).hasValue(3);
        assertThat(table.findDuplicate(createBatch(1, 6))).isEmpty();
        assertThat(table.findDuplicate(createBatch(2, 0))).isEmpty();
    }

    @Test
    void expiresLeastRecentlyUsedProducerDurably() {
        List<ProducerState> batches = LongStream.range(0, ProducerTable.MAX_PRODUCER_COUNT)
                .mapToObj(index -> createBatch(index, 1))
                .collect(Collectors.toCollection(ArrayList::new));
        batches.add(createBatch(0, 2));
        batches.add(createBatch(-1, 1));
        ProducerTable table = new ProducerTable(ProducerTable.addBatches(Manifest.getDefaultInstance(), batches));

        assertThat(table.isExpired(createBatch(0, 3))).isFalse();
        assertThat(table.isExpired(createBatch(1, 1))).isTrue();
    }

    @Test
    void boundsManifestSize() {
        Manifest manifest = ProducerTable.addBatches(
                Manifest.getDefaultInstance(),
                LongStream.range(0, 100_000)
                        .mapToObj(index -> createBatch(index, 1))
                        .toList());

        assertThat(manifest.getSerializedSize()).isLessThan(200_000);
    }
}
