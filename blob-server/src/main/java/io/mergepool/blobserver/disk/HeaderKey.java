package io.mergepool.blobserver.disk;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A data directory's secret, which authenticates its {@link BodyHeader}s. Files are reused without being erased, and the
 * scan at start must not take a client's bytes for a header.
 */
public final class HeaderKey {
    static final int MAC_BYTES = 32;

    private static final Pattern TEXT = Pattern.compile("header_key=([0-9a-f]{64}) first_file=([0-9]{1,18}) .*");

    private final byte[] secret;
    private final long firstFileNumber;
    private final HashFunction mac;

    private HeaderKey(byte[] secret, long firstFileNumber) {
        this.secret = secret;
        this.firstFileNumber = firstFileNumber;
        this.mac = Hashing.hmacSha256(secret);
    }

    /** @param firstFileNumber the body files with lower numbers were written by format version 2, without a key */
    static HeaderKey generate(long firstFileNumber) {
        byte[] secret = new byte[MAC_BYTES];
        new SecureRandom().nextBytes(secret);
        return new HeaderKey(secret, firstFileNumber);
    }

    /** Returns an empty result unless {@code text} is an intact result of {@link #format}. */
    public static Optional<HeaderKey> parse(String text) {
        Matcher fields = TEXT.matcher(text);
        return fields.matches()
                ? Optional.of(new HeaderKey(HexFormat.of().parseHex(fields.group(1)), Long.parseLong(fields.group(2))))
                        .filter(key -> key.format().equals(text))
                : Optional.empty();
    }

    String format() {
        String fields = "header_key=" + HexFormat.of().formatHex(secret) + " first_file=" + firstFileNumber;
        return fields + " checksum=" + Hashing.crc32c().hashString(fields, StandardCharsets.UTF_8);
    }

    long getFirstFileNumber() {
        return firstFileNumber;
    }

    /** Returns whether the headers of a body file have a MAC. A file without them is never written again. */
    boolean coversFile(long fileNumber) {
        return fileNumber >= firstFileNumber;
    }

    byte[] computeMac(ByteBuffer bytes) {
        return mac.hashBytes(bytes).asBytes();
    }
}
