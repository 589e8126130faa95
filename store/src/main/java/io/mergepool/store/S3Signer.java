package io.mergepool.store;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ServiceClientConfiguration;
import software.amazon.awssdk.services.s3.model.SessionCredentials;

/** Signs object requests with Signature Version 4: for a directory bucket of S3 Express, with a session. Thread-safe. */
final class S3Signer {
    private static final String DIRECTORY_BUCKET_SUFFIX = "--x-s3";
    /** A session is valid for five minutes. */
    private static final Duration SESSION_RENEWAL_INTERVAL = Duration.ofMinutes(3);

    private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
    private final S3ServiceClientConfiguration configuration;
    private final @Nullable Supplier<SessionCredentials> sessions;

    S3Signer(S3Client client, String bucket) {
        this.configuration = client.serviceClientConfiguration();
        this.sessions = isDirectoryBucket(bucket)
                ? Suppliers.memoizeWithExpiration(
                        () -> client.createSession(request -> request.bucket(bucket))
                                .credentials(),
                        SESSION_RENEWAL_INTERVAL)
                : null;
    }

    static boolean isDirectoryBucket(String bucket) {
        return bucket.endsWith(DIRECTORY_BUCKET_SUFFIX);
    }

    SdkHttpRequest signRequest(SdkHttpRequest.Builder request) {
        if (sessions == null) {
            return signRequest(
                    request.build(),
                    "s3",
                    configuration.credentialsProvider().resolveIdentity().join());
        }
        SessionCredentials session = sessions.get();
        return signRequest(
                request.putHeader("x-amz-s3session-token", session.sessionToken())
                        .build(),
                "s3express",
                AwsCredentialsIdentity.create(session.accessKeyId(), session.secretAccessKey()));
    }

    private SdkHttpRequest signRequest(
            SdkHttpRequest unsigned, String serviceName, AwsCredentialsIdentity credentials) {
        return signer.sign(request -> request.identity(credentials)
                        .request(unsigned)
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, serviceName)
                        .putProperty(
                                AwsV4HttpSigner.REGION_NAME,
                                configuration.region().id())
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false))
                .request();
    }
}
