package io.mergepool.common;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of every role that name its secrets and TLS files. Secrets never appear in process arguments. */
public final class SecurityOptions {
    @Option(
            names = "--secrets-file",
            required = true,
            paramLabel = "FILE",
            description =
                    "JSON file from 'mergepool secrets generate', or for an executor from 'mergepool secrets export-executor'.")
    private Path secretsFile;

    @Option(
            names = "--tls-certificate",
            paramLabel = "FILE",
            description = "PEM certificate chain. Enables TLS on every listener and connection between roles.")
    private @Nullable Path certificateFile;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "Unencrypted PKCS#8 PEM key of the certificate.")
    private @Nullable Path keyFile;

    @Option(
            names = "--tls-ca",
            paramLabel = "FILE",
            description = "PEM certificates to trust. Default: the JDK's trust store.")
    private @Nullable Path caFile;

    public Path getSecretsFile() {
        return secretsFile;
    }

    public Secrets loadSecrets() {
        return Secrets.load(secretsFile);
    }

    public TlsSettings getTlsSettings() {
        return new TlsSettings(certificateFile != null, certificateFile, keyFile, caFile).checkFiles();
    }
}
