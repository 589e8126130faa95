package io.mergepool.cli.load;

import com.google.common.base.CharMatcher;
import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;

/** An open text file, decompressed if it is gzip. */
record TextFile(Reader reader, CountingInputStream fileStream, long sizeBytes) {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int GZIP_SIGNATURE_BYTES = 2;

    // No valid text has an unpaired surrogate, so ValueConverter can report invalid bytes by line and column.
    private static final String INVALID_BYTES_MARKER = "\uDC00";

    /**
     * Refuses text with a NUL character. UTF-16 without a byte order mark has one in every delimiter and line end, and is often
     * valid UTF-8 too.
     *
     * @param checksAllLines false to check only up to the first line end
     */
    static void checkDefaultEncoding(Path file, boolean checksAllLines) throws IOException {
        CharMatcher lastCharacter = CharMatcher.anyOf(checksAllLines ? "\0" : "\0\r\n");
        try (Reader reader = open(file, null).reader()) {
            CharBuffer buffer = CharBuffer.allocate(BUFFER_BYTES);
            int index = -1;
            while (index < 0 && reader.read(buffer.clear()) >= 0) {
                index = lastCharacter.indexIn(buffer.flip());
            }
            if (index >= 0 && buffer.charAt(index) == 0) {
                throw new InvalidInputException(
                        "the text has NUL characters, like UTF-16 without a byte order mark; pass the file's --encoding, such as UTF-16LE, UTF-16BE or UTF-8");
            }
        }
    }

    /** @param encoding that of a file without a byte order mark, or null for UTF-8 */
    static TextFile open(Path file, @Nullable Charset encoding) throws IOException {
        CountingInputStream fileStream = new CountingInputStream(Files.newInputStream(file));
        try {
            InputStream content = decompressStream(new BufferedInputStream(fileStream, BUFFER_BYTES));
            BOMInputStream text = BOMInputStream.builder()
                    .setInputStream(new BufferedInputStream(content, BUFFER_BYTES))
                    .setByteOrderMarks(
                            ByteOrderMark.UTF_8,
                            ByteOrderMark.UTF_16LE,
                            ByteOrderMark.UTF_16BE,
                            ByteOrderMark.UTF_32LE,
                            ByteOrderMark.UTF_32BE)
                    .get();
            Charset charset = text.hasBOM()
                    ? Charset.forName(text.getBOMCharsetName())
                    : Objects.requireNonNullElse(encoding, StandardCharsets.UTF_8);
            Reader reader = new InputStreamReader(
                    text,
                    charset.newDecoder()
                            .onMalformedInput(CodingErrorAction.REPLACE)
                            .onUnmappableCharacter(CodingErrorAction.REPLACE)
                            .replaceWith(INVALID_BYTES_MARKER));
            return new TextFile(reader, fileStream, Files.size(file));
        } catch (IOException error) {
            fileStream.close();
            throw error;
        }
    }

    /** The JDK's GZIPInputStream takes a truncated or damaged header of a later member for the end of the file. */
    private static InputStream decompressStream(BufferedInputStream stream) throws IOException {
        stream.mark(GZIP_SIGNATURE_BYTES);
        byte[] signature = stream.readNBytes(GZIP_SIGNATURE_BYTES);
        stream.reset();
        if (!GzipCompressorInputStream.matches(signature, signature.length)) {
            return stream;
        }
        InputStream content;
        try {
            content = GzipCompressorInputStream.builder()
                    .setInputStream(stream)
                    .setDecompressConcatenated(true)
                    .get();
        } catch (IOException error) {
            throw createGzipError(error);
        }
        return new ProxyInputStream(content) {
            @Override
            protected void handleIOException(IOException error) throws IOException {
                throw createGzipError(error);
            }
        };
    }

    private static IOException createGzipError(IOException cause) {
        return new IOException(
                cause instanceof EOFException
                        ? "the gzip data is truncated"
                        : "invalid gzip data: " + cause.getMessage(),
                cause);
    }

    double getProgress() {
        return (double) fileStream.getCount() / Math.max(1, sizeBytes);
    }
}
