package io.mergepool.format.parquet;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import com.google.common.base.Throwables;
import io.mergepool.format.encoding.ByteOutput;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * Zstandard for one thread at a time. Huffman coding alone is four times as fast as level 1 on
 * text (journal/page-compression.md). zstd-jni does not expose the parameter for it, so compression calls the C
 * API of its native library.
 */
final class PageCompressor implements AutoCloseable {
    enum Mode {
        STORE(NO_MATCHING_LEVEL, false),
        HUFFMAN(NO_MATCHING_LEVEL, true),
        /** Match finding without Huffman coding. */
        MATCHES_ONLY(-1, false),
        LEVEL_1(1, true);

        private final int level;
        private final boolean hasHuffmanCoding;

        Mode(int level, boolean hasHuffmanCoding) {
            this.level = level;
            this.hasHuffmanCoding = hasHuffmanCoding;
        }
    }

    // Values of ZSTD_cParameter and ZSTD_ParamSwitch_e in zstd.h.
    private static final int COMPRESSION_LEVEL = 100;
    private static final int HASH_LOG = 102;
    private static final int LITERAL_COMPRESSION_MODE = 1002;
    private static final int ENABLE = 1;
    private static final int DISABLE = 2;

    /** At a negative level, the match finder advances by that many bytes after each miss. */
    private static final int NO_MATCHING_LEVEL = -100_000;

    private static final int MIN_HASH_LOG = 6;

    private static final MethodHandle CREATE_CONTEXT = bindFunction("ZSTD_createCCtx", FunctionDescriptor.of(ADDRESS));
    private static final MethodHandle FREE_CONTEXT =
            bindFunction("ZSTD_freeCCtx", FunctionDescriptor.of(JAVA_LONG, ADDRESS));
    private static final MethodHandle SET_PARAMETER =
            bindFunction("ZSTD_CCtx_setParameter", FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_INT, JAVA_INT));
    private static final MethodHandle COMPRESS = bindFunction(
            "ZSTD_compress2", FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG));

    private static final BlockingQueue<ZstdDecompressCtx> IDLE_DECOMPRESSORS = new ArrayBlockingQueue<>(64);

    private MemorySegment context = MemorySegment.NULL;

    @SuppressWarnings("restricted")
    private static MethodHandle bindFunction(String name, FunctionDescriptor descriptor) {
        Native.load();
        return Linker.nativeLinker()
                .downcallHandle(
                        SymbolLookup.loaderLookup().findOrThrow(name), descriptor, Linker.Option.critical(true));
    }

    /** Appends {@code input[start, end)} to {@code output} as one frame, and returns the frame's length. */
    int compress(byte[] input, int start, int end, Mode mode, ByteOutput output) {
        long maxLength = Zstd.compressBound(end - start);
        MemorySegment target = MemorySegment.ofArray(output.reserve(Math.toIntExact(maxLength)))
                .asSlice(output.getSize());
        MemorySegment source = MemorySegment.ofArray(input).asSlice(start, end - start);
        try {
            if (context.address() == 0) {
                context = (MemorySegment) CREATE_CONTEXT.invokeExact();
                if (context.address() == 0) {
                    throw new OutOfMemoryError("Cannot allocate a Zstandard compression context");
                }
            }
            setParameter(LITERAL_COMPRESSION_MODE, mode.hasHuffmanCoding ? ENABLE : DISABLE);
            setParameter(COMPRESSION_LEVEL, mode.level);
            setParameter(HASH_LOG, mode.level == NO_MATCHING_LEVEL ? MIN_HASH_LOG : /* the level's default */ 0);
            long length = (long) COMPRESS.invokeExact(context, target, maxLength, source, source.byteSize());
            checkResult(length);
            output.setSize(output.getSize() + (int) length);
            return (int) length;
        } catch (Throwable error) {
            throw rethrowUnchecked(error);
        }
    }

    private void setParameter(int parameter, int value) throws Throwable {
        checkResult((long) SET_PARAMETER.invokeExact(context, parameter, value));
    }

    private static void checkResult(long result) {
        if (result < 0) {
            throw new ZstdException(result);
        }
    }

    private static RuntimeException rethrowUnchecked(Throwable error) {
        Throwables.throwIfUnchecked(error);
        return new IllegalStateException("A call to Zstandard failed", error);
    }

    /** Returns the decompressed length of the frame at {@code offset}. */
    static int readContentLength(byte[] source, int offset, int length) {
        return (int) Zstd.getFrameContentSize(source, offset, length);
    }

    /** Decompresses one frame to {@code target[targetStart, targetEnd)}. Thread-safe. */
    static void decompress(byte[] source, int offset, int length, byte[] target, int targetStart, int targetEnd) {
        ZstdDecompressCtx context = IDLE_DECOMPRESSORS.poll();
        if (context == null) {
            context = new ZstdDecompressCtx();
        }
        try {
            context.decompressByteArray(target, targetStart, targetEnd - targetStart, source, offset, length);
        } finally {
            if (!IDLE_DECOMPRESSORS.offer(context)) {
                context.close();
            }
        }
    }

    @Override
    public void close() {
        try {
            checkResult((long) FREE_CONTEXT.invokeExact(context));
            context = MemorySegment.NULL;
        } catch (Throwable error) {
            throw rethrowUnchecked(error);
        }
    }
}
