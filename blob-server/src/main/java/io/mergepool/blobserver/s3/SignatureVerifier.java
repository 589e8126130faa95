package io.mergepool.blobserver.s3;

import com.google.common.base.Splitter;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.net.PercentEscaper;
import io.mergepool.blobserver.S3Error;
import io.mergepool.common.BearerTokens;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Verifies AWS Signature Version 4 in the Authorization header, for any region. Thread-safe. */
public final class SignatureVerifier {
    /** What the signatures of a request's aws-chunked body derive from. */
    record Signature(HashFunction signingKey, String timestamp, String scope, String value) {
        /** Returns the next signature in the chain, over {@code hashes}. */
        Signature signNext(String algorithm, String hashes) {
            String text = String.join("\n", algorithm, timestamp, scope, value, hashes);
            return new Signature(
                    signingKey,
                    timestamp,
                    scope,
                    signingKey.hashString(text, StandardCharsets.UTF_8).toString());
        }

        void checkEqual(String presentedValue) {
            if (!BearerTokens.isEqual(presentedValue, value)) {
                throw new S3Error(403, "SignatureDoesNotMatch", "The signature does not match: check s3_secret_key");
            }
        }
    }

    private record ScopedKey(String scope, HashFunction signingKey) {}

    private record ParsedTimestamp(String text, Instant instant) {}

    static final PercentEscaper URI_ESCAPER = new PercentEscaper("-_.~", false);

    private static final Pattern AUTHORIZATION = Pattern.compile(
            "AWS4-HMAC-SHA256 Credential=([^/]+)/([0-9]{8}/[^/]+/s3/aws4_request), ?SignedHeaders=([^,]+), ?Signature=([0-9a-f]{64})");
    private static final Pattern REPEATED_SPACES = Pattern.compile(" {2,}");
    private static final DateTimeFormatter TIMESTAMP_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);

    private final String accessKey;
    private final String secretKey;
    private volatile @Nullable ScopedKey cachedKey;
    private volatile @Nullable ParsedTimestamp cachedTimestamp;

    public SignatureVerifier(String accessKey, String secretKey) {
        this.accessKey = accessKey;
        this.secretKey = secretKey;
    }

    /** Throws a 403 S3Error unless the head is authentic. {@link PayloadDecoder} verifies the body. */
    Signature verifyRequest(S3Request request) {
        Matcher authorization = AUTHORIZATION.matcher(request.headers().get(HttpHeaderNames.AUTHORIZATION, ""));
        if (!authorization.matches()) {
            throw new S3Error(403, "AccessDenied", "Expected an AWS4-HMAC-SHA256 Authorization header");
        }
        if (!BearerTokens.isEqual(authorization.group(1), accessKey)) {
            throw new S3Error(403, "InvalidAccessKeyId", "Unknown access key: check s3_access_key");
        }
        String scope = authorization.group(2);
        String timestamp = request.headers().get("x-amz-date", "");
        String canonicalHash = Hashing.sha256()
                .hashString(createCanonicalRequest(request, authorization.group(3)), StandardCharsets.UTF_8)
                .toString();
        HashFunction signingKey = getSigningKey(scope);
        String value = signingKey
                .hashString(
                        String.join("\n", "AWS4-HMAC-SHA256", timestamp, scope, canonicalHash), StandardCharsets.UTF_8)
                .toString();
        Signature signature = new Signature(signingKey, timestamp, scope, value);
        signature.checkEqual(authorization.group(4));
        checkTimestamp(timestamp);
        return signature;
    }

    private void checkTimestamp(String timestamp) {
        Instant now = Instant.now();
        try {
            ParsedTimestamp parsed = cachedTimestamp;
            if (parsed == null || !parsed.text().equals(timestamp)) {
                parsed = new ParsedTimestamp(timestamp, TIMESTAMP_FORMAT.parse(timestamp, Instant::from));
                cachedTimestamp = parsed;
            }
            if (Duration.between(parsed.instant(), now).abs().compareTo(MAX_CLOCK_SKEW) > 0) {
                throw new S3Error(
                        403,
                        "RequestTimeTooSkewed",
                        "Clocks differ by over 15 minutes: x-amz-date=%s, serverTime=%s".formatted(timestamp, now));
            }
        } catch (DateTimeParseException _) {
            throw new S3Error(403, "AccessDenied", "Invalid x-amz-date=" + timestamp);
        }
    }

    private static String createCanonicalRequest(S3Request request, String signedHeaders) {
        List<String> signedNames = Splitter.on(';').splitToList(signedHeaders);
        if (new HashSet<>(signedNames).size() < signedNames.size()
                || !signedHeaders.equals(signedHeaders.toLowerCase(Locale.ROOT))) {
            throw new S3Error(403, "AccessDenied", "SignedHeaders must name each header once, in lower case");
        }
        for (Map.Entry<String, String> header : request.headers()) {
            String name = header.getKey().toLowerCase(Locale.ROOT);
            if ((name.startsWith("x-amz-") || name.equals("host")) && !signedNames.contains(name)) {
                throw new S3Error(403, "AccessDenied", "Header is not signed: " + name);
            }
        }
        StringBuilder canonical = new StringBuilder(512)
                .append(request.method().name())
                .append('\n')
                .append(request.rawPath())
                .append('\n')
                .append(createCanonicalQuery(request.parameters()))
                .append('\n');
        for (String name : signedNames) {
            String value = String.join(",", request.headers().getAll(name));
            canonical
                    .append(name)
                    .append(':')
                    .append(
                            value.contains("  ")
                                    ? REPEATED_SPACES.matcher(value).replaceAll(" ")
                                    : value)
                    .append('\n');
        }
        return canonical
                .append('\n')
                .append(signedHeaders)
                .append('\n')
                .append(request.headers().get("x-amz-content-sha256", ""))
                .toString();
    }

    private static String createCanonicalQuery(Map<String, List<String>> parameters) {
        if (parameters.isEmpty()) {
            return "";
        }
        return parameters.entrySet().stream()
                .flatMap(entry -> entry.getValue().stream()
                        .map(value -> Map.entry(URI_ESCAPER.escape(entry.getKey()), URI_ESCAPER.escape(value))))
                .sorted(Map.Entry.<String, String>comparingByKey().thenComparing(Map.Entry.comparingByValue()))
                .map(entry -> entry.getKey() + "=" + entry.getValue())
                .collect(Collectors.joining("&"));
    }

    private HashFunction getSigningKey(String scope) {
        ScopedKey cached = cachedKey;
        if (cached != null && cached.scope().equals(scope)) {
            return cached.signingKey();
        }
        HashFunction signingKey = Hashing.hmacSha256(("AWS4" + secretKey).getBytes(StandardCharsets.UTF_8));
        for (String component : Splitter.on('/').split(scope)) {
            signingKey = Hashing.hmacSha256(
                    signingKey.hashString(component, StandardCharsets.UTF_8).asBytes());
        }
        cachedKey = new ScopedKey(scope, signingKey);
        return signingKey;
    }
}
