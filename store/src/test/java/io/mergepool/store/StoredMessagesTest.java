package io.mergepool.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.protocol.LeaseRecord;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class StoredMessagesTest {
    private static final LeaseRecord RECORD =
            LeaseRecord.newBuilder().setHolderId("holder").build();

    @Test
    void decodesMessageOnlyUnderItsKey() {
        byte[] body = StoredMessages.encodeMessage("leases/a", RECORD);

        assertThat(StoredMessages.decodeMessage("leases/a", body, LeaseRecord.parser()))
                .isEqualTo(RECORD);
        assertThat(StoredMessages.isDamaged("leases/a", body)).isFalse();
        assertThat(StoredMessages.isDamaged("leases/b", body)).isTrue();
        assertThatThrownBy(() -> StoredMessages.decodeMessage("leases/b", body, LeaseRecord.parser()))
                .hasMessage("Object leases/b holds the content of another key");
    }

    @Test
    void decodesMessageOfFormatVersion4() {
        byte[] body = StoredMessages.encodeVersion4Message(RECORD);

        assertThat(body).startsWith(4).hasSize(RECORD.getSerializedSize() + 5);
        assertThat(StoredMessages.decodeMessage("leases/a", body, LeaseRecord.parser()))
                .isEqualTo(RECORD);
    }

    /** An earlier release would revoke a lease that it takes for damaged, instead of refusing to start. */
    @Test
    void endsWithChecksumThatEarlierReleasesVerify() {
        byte[] body = StoredMessages.encodeMessage("leases/a", RECORD);
        CRC32C checksum = new CRC32C();
        checksum.update(body, 0, body.length - Integer.BYTES);

        assertThat(body).startsWith(5);
        assertThat(ByteBuffer.wrap(body).getInt(body.length - Integer.BYTES)).isEqualTo((int) checksum.getValue());
    }
}
