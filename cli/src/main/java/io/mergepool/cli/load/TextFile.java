package io.mergepool.cli.load;

import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/** An open text file, decompressed if it is gzip. */
record TextFile(Reader reader, CountingInputStream fileStream, long sizeBytes) {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int GZIP_SIGNATURE_BYTES = 2;

    // No valid text has an unpaired surrogate, so ValueConverter can report invalid bytes by line and column.
    private static final String INVALID_BYTES_MARKER = "\uDC00";

    private static final int SAMPLE_CHARACTER_COUNT = 4096;
    private static final Pattern SEPARATOR = Pattern.compile("[,;|\t\r\n]");
    private static final Pattern SEPARATOR_WITHOUT_LEADING_NUL = Pattern.compile("(?<!\\x00)" + SEPARATOR);
    private static final Pattern SEPARATOR_WITHOUT_TRAILING_NUL = Pattern.compile(SEPARATOR + "(?!\\x00)");

    /** Refuses UTF-16 that is decoded as another encoding, which puts a NUL on the same side of every separator. */
    static void checkEncoding(Path file, Charset encoding) throws IOException {
        try (Reader reader = open(file, encoding).reader()) {
            char[] buffer = new char[SAMPLE_CHARACTER_COUNT];
            String sample = new String(buffer, 0, IOUtils.read(reader, buffer));
            if (SEPARATOR.matcher(sample).find()
                    && (!SEPARATOR_WITHOUT_LEADING_NUL.matcher(sample).find()
                            || !SEPARATOR_WITHOUT_TRAILING_NUL.matcher(sample).find())) {
                throw new InvalidInputException(
                        "the text has NUL characters, like UTF-16 without a byte order mark; pass the file's --encoding, such as UTF-16LE or UTF-16BE");
            }
        }
    }

    static TextFile open(Path file, Charset encoding) throws IOException {
        CountingInputStream fileStream = new CountingInputStream(Files.newInputStream(file));
        try {
            InputStream content = decompressStream(new BufferedInputStream(fileStream, BUFFER_BYTES));
            BOMInputStream text = BOMInputStream.builder()
                    .setInputStream(new BufferedInputStream(content, BUFFER_BYTES))
                    .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                    .get();
            Charset charset = text.hasBOM() ? Charset.forName(text.getBOMCharsetName()) : encoding;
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
