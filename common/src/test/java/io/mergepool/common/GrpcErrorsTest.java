package io.mergepool.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

class GrpcErrorsTest {
    @Test
    void reportsWhyCertificateWasRejected() {
        Status status = Status.UNAVAILABLE
                .withDescription("io exception")
                .withCause(new SSLHandshakeException(
                        "General OpenSslEngine problem", new CertificateException("No name matching node-1 found")));

        assertThat(GrpcErrors.toMergepoolException(status, null))
                .hasMessage("io exception: No name matching node-1 found");
    }
}
