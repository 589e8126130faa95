package io.mergepool.format;

import io.mergepool.protocol.FileMetadata;
import java.nio.ByteBuffer;

/**
 * A complete file and its description.
 *
 * @param data exactly the bytes to store, unless the array is pooled: then it only starts with them
 */
@SuppressWarnings("ArrayRecordComponent")
public record EncodedFile(byte[] data, FileMetadata metadata) {
    /** Returns the bytes to store. */
    public ByteBuffer getBody() {
        return ByteBuffer.wrap(data, 0, Math.toIntExact(metadata.getSizeBytes()));
    }
}
