package io.mergepool.common;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * PEM files for TLS. A process with TLS enabled uses it for every listener and every connection to another role.
 *
 * @param certificateFile the certificate chain that listeners present; null in a client
 * @param keyFile the unencrypted PKCS#8 key of {@code certificateFile}
 * @param caFile the certificates that outgoing connections trust; null for the JDK's trust store
 */
public record TlsSettings(
        boolean isEnabled,
        @Nullable Path certificateFile,
        @Nullable Path keyFile,
        @Nullable Path caFile) {
    public static final TlsSettings DISABLED = new TlsSettings(false, null, null, null);

    public TlsSettings {
        if ((certificateFile == null) != (keyFile == null)) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Expected both or neither: --tls-certificate=%s, --tls-key=%s".formatted(certificateFile, keyFile));
        }
    }

    /** Not part of the constructor, so that stored settings still load after their files were removed. */
    @CanIgnoreReturnValue
    public TlsSettings checkFiles() {
        checkReadable("--tls-certificate", certificateFile);
        checkReadable("--tls-key", keyFile);
        checkReadable("--tls-ca", caFile);
        return this;
    }

    public static TlsSettings createForClient(@Nullable Path caFile) {
        return new TlsSettings(true, null, null, caFile).checkFiles();
    }

    /** Returns a builder for a Netty listener. Requires {@code certificateFile}. */
    public SslContextBuilder createServerContextBuilder() {
        if (certificateFile == null || keyFile == null) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT, "A TLS listener needs --tls-certificate and --tls-key");
        }
        try {
            return SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile());
        } catch (IllegalArgumentException error) {
            throw createError(error);
        }
    }

    /** Returns a builder for outgoing Netty connections, which verify the peer's host name. */
    public SslContextBuilder createClientContextBuilder() {
        checkReadable("--tls-ca", caFile);
        SslContextBuilder builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
        return caFile == null ? builder : builder.trustManager(caFile.toFile());
    }

    public SslContext buildContext(SslContextBuilder builder) {
        try {
            return builder.build();
        } catch (SSLException error) {
            throw createError(error);
        }
    }

    public SSLContext createJdkServerContext() {
        return ((JdkSslContext) buildContext(createServerContextBuilder().sslProvider(SslProvider.JDK))).context();
    }

    public SSLContext createJdkClientContext() {
        return ((JdkSslContext) buildContext(createClientContextBuilder().sslProvider(SslProvider.JDK))).context();
    }

    /** Returns "https" or "http". */
    public String getHttpScheme() {
        return isEnabled ? "https" : "http";
    }

    private MergepoolException createError(Exception cause) {
        return new MergepoolException(
                ErrorCode.INVALID_ARGUMENT, "Cannot load TLS files: " + cause.getMessage(), cause);
    }

    private static void checkReadable(String flag, @Nullable Path file) {
        if (file != null && !Files.isReadable(file)) {
            throw new MergepoolException(ErrorCode.INVALID_ARGUMENT, "Cannot read %s=%s".formatted(flag, file));
        }
    }
}
