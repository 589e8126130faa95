package io.mergepool.common;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The credentials that the processes of a cluster share.
 *
 * @param adminToken authorizes operator calls; empty on an executor
 * @param clusterSecret authorizes calls between roles
 * @param s3AccessKey empty if the AWS SDK's default credentials apply
 * @param s3SecretKey empty if the AWS SDK's default credentials apply
 * @param secondaryAdminToken accepted but never sent; empty except during a rotation
 * @param secondaryClusterSecret accepted but never sent; empty except during a rotation
 */
public record Secrets(
        String adminToken,
        String clusterSecret,
        String s3AccessKey,
        String s3SecretKey,
        String secondaryAdminToken,
        String secondaryClusterSecret) {
    private static final int MIN_TOKEN_LENGTH = 16;
    private static final List<String> KEYS = List.of(
            "admin_token",
            "cluster_secret",
            "s3_access_key",
            "s3_secret_key",
            "secondary_admin_token",
            "secondary_cluster_secret");
    private static final SecureRandom RANDOM = new SecureRandom();

    public Secrets(String adminToken, String clusterSecret, String s3AccessKey, String s3SecretKey) {
        this(adminToken, clusterSecret, s3AccessKey, s3SecretKey, "", "");
    }

    public boolean acceptsAdminToken(@Nullable String token) {
        return matchesEither(token, adminToken, secondaryAdminToken);
    }

    public boolean acceptsClusterSecret(@Nullable String token) {
        return matchesEither(token, clusterSecret, secondaryClusterSecret);
    }

    private static boolean matchesEither(@Nullable String token, String primary, String secondary) {
        return !Strings.isNullOrEmpty(token)
                && (BearerTokens.isEqual(token, primary) || BearerTokens.isEqual(token, secondary));
    }

    public Secrets withSecondaryValues(String newAdminToken, String newClusterSecret) {
        return new Secrets(adminToken, clusterSecret, s3AccessKey, s3SecretKey, newAdminToken, newClusterSecret);
    }

    /** Exchanges the primary and the secondary values. */
    public Secrets swapValues() {
        return new Secrets(
                secondaryAdminToken, secondaryClusterSecret, s3AccessKey, s3SecretKey, adminToken, clusterSecret);
    }

    public static Secrets generate() {
        return new Secrets(generateToken(), generateToken(), generateToken().substring(0, 20), generateToken());
    }

    /** Returns 192 random bits in hexadecimal, which needs no escaping in a URL, header or shell. */
    public static String generateToken() {
        byte[] bytes = new byte[24];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    /** Returns the form in which the catalog stores a tenant's token. */
    public static ByteString hashToken(String token) {
        return ByteString.copyFrom(
                Hashing.sha256().hashString(token, StandardCharsets.UTF_8).asBytes());
    }

    /** Reads a JSON file that grants other users no access. Error messages never quote its values. */
    public static Secrets load(Path file) {
        return readFile(file, true);
    }

    /** Like {@link #load}, except that the file need not have admin_token. */
    public static Secrets loadForExecutor(Path file) {
        return readFile(file, false);
    }

    /** Returns what an executor needs: the cluster secret for schedulers and storage nodes, and the S3 keys. */
    public Secrets omitAdminToken() {
        return new Secrets("", clusterSecret, s3AccessKey, s3SecretKey, "", secondaryClusterSecret);
    }

    private static Secrets readFile(Path file, boolean needsAdminToken) {
        JsonNode root;
        try {
            root = new ObjectMapper().readTree(PrivateFiles.readText(file));
        } catch (JacksonException ignored) {
            // The parser's message could quote a secret.
            throw createError(file, "is not valid JSON");
        }
        for (Map.Entry<String, JsonNode> property : root.properties()) {
            if (!KEYS.contains(property.getKey())) {
                throw createError(file, "has the unknown key %s; expected %s".formatted(property.getKey(), KEYS));
            }
        }
        return new Secrets(
                needsAdminToken
                        ? readToken(file, root, "admin_token")
                        : root.path("admin_token").asText(""),
                readToken(file, root, "cluster_secret"),
                root.path("s3_access_key").asText(""),
                root.path("s3_secret_key").asText(""),
                readOptionalToken(file, root, "secondary_admin_token"),
                readOptionalToken(file, root, "secondary_cluster_secret"));
    }

    /** Atomically writes {@code file} with owner-only permissions. */
    public void save(Path file) {
        ObjectNode root = new ObjectMapper()
                .createObjectNode()
                .put("admin_token", adminToken)
                .put("cluster_secret", clusterSecret)
                .put("s3_access_key", s3AccessKey)
                .put("s3_secret_key", s3SecretKey);
        if (!secondaryAdminToken.isEmpty()) {
            root.put("secondary_admin_token", secondaryAdminToken);
        }
        if (!secondaryClusterSecret.isEmpty()) {
            root.put("secondary_cluster_secret", secondaryClusterSecret);
        }
        try {
            PrivateFiles.writeText(file, root.toPrettyString() + "\n");
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot write secrets file " + file, error);
        }
    }

    private static String readOptionalToken(Path file, JsonNode root, String key) {
        return root.path(key).asText("").isEmpty() ? "" : readToken(file, root, key);
    }

    private static String readToken(Path file, JsonNode root, String key) {
        String token = root.path(key).asText("");
        if (token.length() < MIN_TOKEN_LENGTH) {
            throw createError(file, "needs %s with at least %d characters".formatted(key, MIN_TOKEN_LENGTH));
        }
        return token;
    }

    private static MergepoolException createError(Path file, String problem) {
        return new MergepoolException(ErrorCode.INVALID_ARGUMENT, "Secrets file " + file + " " + problem);
    }

    @Override
    public String toString() {
        return "Secrets[redacted]";
    }
}
