package io.mergepool.format.encoding;

/** A source of byte arrays. Thread-safe. Releasing an array is optional. */
public interface BufferPool {
    /** Allocates arrays of exactly the requested length, and keeps none. */
    BufferPool UNPOOLED = new BufferPool() {
        @Override
        public byte[] acquireBuffer(int minLength) {
            return new byte[minLength];
        }

        @Override
        public void releaseBuffer(byte[] buffer) {}
    };

    /** Returns an array of at least {@code minLength} bytes, with any content. */
    byte[] acquireBuffer(int minLength);

    /** Takes an array that nothing refers to any more. */
    void releaseBuffer(byte[] buffer);
}
