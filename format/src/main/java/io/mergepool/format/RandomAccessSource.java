package io.mergepool.format;

import io.mergepool.format.encoding.ByteInput;
import io.mergepool.format.encoding.ByteOutput;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** The bytes of one immutable file. Reads block, and fail with an unchecked exception. */
public interface RandomAccessSource {
    long getSize();

    /** Copies the {@code length} bytes at {@code position} to {@code target} from {@code offset}. */
    void read(long position, byte[] target, int offset, int length);

    /** Copies all of {@code ranges} to their array. A source may overlap their cache misses or disk reads. */
    default void readRanges(RangeBatch ranges) {
        byte[] target = ranges.getData();
        for (int index = 0; index < ranges.getCount(); index++) {
            read(ranges.positions[index], target, ranges.targetOffsets[index], ranges.getLength(index));
        }
    }

    /** Returns the {@code length} bytes at {@code position}, in an array that holds them already or else in buffer. */
    default ByteInput readView(long position, int length, ByteOutput buffer) {
        byte[] target = buffer.reserve(length);
        read(position, target, 0, length);
        return new ByteInput(target, 0, length);
    }

    /** Returns a thread-safe source over {@code data}. */
    static RandomAccessSource wrap(byte[] data) {
        return wrap(data, data.length);
    }

    /** Returns a thread-safe source over {@code data[0, size)}. */
    static RandomAccessSource wrap(byte[] data, int size) {
        return new RandomAccessSource() {
            @Override
            public long getSize() {
                return size;
            }

            @Override
            public void read(long position, byte[] target, int offset, int length) {
                System.arraycopy(data, Math.toIntExact(position), target, offset, length);
            }

            @Override
            public ByteInput readView(long position, int length, ByteOutput buffer) {
                return new ByteInput(data, Math.toIntExact(position), length);
            }
        };
    }

    /** Returns a thread-safe source over {@code segment}, such as a memory-mapped file. */
    static RandomAccessSource wrap(MemorySegment segment) {
        return new RandomAccessSource() {
            @Override
            public long getSize() {
                return segment.byteSize();
            }

            @Override
            public void read(long position, byte[] target, int offset, int length) {
                MemorySegment.copy(segment, ValueLayout.JAVA_BYTE, position, target, offset, length);
            }
        };
    }
}
