package io.mergepool.format.parquet;

import dev.hardwood.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Fails a read of 0 bytes, which Hardwood repeats indefinitely at the end of a column chunk if a page exceeds it. */
record ForeignInputFile(InputFile delegate) implements InputFile {
    @Override
    public ByteBuffer readRange(long offset, int length) throws IOException {
        if (length == 0) {
            throw new IOException(
                    "a page exceeds its column chunk, which ends at offset " + offset + " according to the footer");
        }
        return delegate.readRange(offset, length);
    }

    @Override
    public void open() throws IOException {
        delegate.open();
    }

    @Override
    public long length() throws IOException {
        return delegate.length();
    }

    @Override
    public String name() {
        return delegate.name();
    }

    @Override
    public void close() throws IOException {
        delegate.close();
    }
}
