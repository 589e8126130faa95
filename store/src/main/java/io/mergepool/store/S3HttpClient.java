package io.mergepool.store;

import com.google.common.collect.Lists;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TlsSettings;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.io.SocketConfig;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * Connects the SDK to Apache HttpClient. The SDK's own adapter copies a request body through a 4 KiB buffer, with one
 * system call per 8 KiB; this one lets the body's stream write itself to the socket.
 */
final class S3HttpClient implements SdkHttpClient {
    private static final Timeout CONNECT_TIMEOUT = Timeout.ofSeconds(2);
    private static final Timeout SOCKET_TIMEOUT = Timeout.ofSeconds(15);

    /**
     * Bounds the bytes that one file transfer has in the network's queues, where they delay or displace the packets of
     * WAL appends. At a round trip of 1 ms it still allows over 100 MB/s a connection. See journal/scale-out.md.
     */
    private static final int TRANSFER_SOCKET_BUFFER_BYTES = 128 << 10;

    private final CloseableHttpClient requestClient;
    private final CloseableHttpClient transferClient;
    private final StoreHealth health;

    /** @param tls names certificates to trust besides the JDK's */
    S3HttpClient(TlsSettings tls, int maxConnectionCount, Duration idleTimeout, StoreHealth health) {
        this.health = health;
        requestClient = createClient(tls, maxConnectionCount, idleTimeout, SocketConfig.DEFAULT);
        transferClient = createClient(
                tls,
                maxConnectionCount,
                idleTimeout,
                SocketConfig.custom()
                        .setRcvBufSize(TRANSFER_SOCKET_BUFFER_BYTES)
                        .setSndBufSize(TRANSFER_SOCKET_BUFFER_BYTES)
                        .build());
    }

    private static CloseableHttpClient createClient(
            TlsSettings tls, int maxConnectionCount, Duration idleTimeout, SocketConfig socketConfig) {
        PoolingHttpClientConnectionManagerBuilder connections = PoolingHttpClientConnectionManagerBuilder.create()
                .setDefaultSocketConfig(socketConfig)
                .setMaxConnTotal(maxConnectionCount)
                .setMaxConnPerRoute(maxConnectionCount)
                .setDefaultConnectionConfig(ConnectionConfig.custom()
                        .setConnectTimeout(CONNECT_TIMEOUT)
                        .setSocketTimeout(SOCKET_TIMEOUT)
                        .build());
        if (tls.caFile() != null) {
            connections.setTlsSocketStrategy(new DefaultClientTlsStrategy(createTlsContext(tls, tls.caFile())));
        }
        return HttpClients.custom()
                .setConnectionManager(connections.build())
                .setProxySelector(java.net.ProxySelector.getDefault())
                .setDefaultRequestConfig(
                        RequestConfig.custom().setProtocolUpgradeEnabled(false).build())
                .evictIdleConnections(TimeValue.of(idleTimeout))
                .disableAutomaticRetries()
                .disableRedirectHandling()
                .disableContentCompression()
                .disableCookieManagement()
                .disableAuthCaching()
                .disableConnectionState()
                .build();
    }

    /** A store's certificate may chain to a public root, whatever CA the cluster itself uses. */
    private static SSLContext createTlsContext(TlsSettings tls, Path caFile) {
        try {
            return ((JdkSslContext) tls.buildContext(SslContextBuilder.forClient()
                            .sslProvider(SslProvider.JDK)
                            .trustManager(loadTrustedRoots(caFile))))
                    .context();
        } catch (IOException | GeneralSecurityException error) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Cannot load --tls-ca=%s: %s".formatted(caFile, error.getMessage()),
                    error);
        }
    }

    static List<X509Certificate> loadTrustedRoots(Path caFile) throws IOException, GeneralSecurityException {
        TrustManagerFactory defaults = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        defaults.init((KeyStore) null);
        List<X509Certificate> roots =
                Lists.newArrayList(((X509TrustManager) defaults.getTrustManagers()[0]).getAcceptedIssuers());
        try (InputStream input = Files.newInputStream(caFile)) {
            CertificateFactory.getInstance("X.509")
                    .generateCertificates(input)
                    .forEach(root -> roots.add((X509Certificate) root));
        }
        return roots;
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest executeRequest) {
        SdkHttpRequest source = executeRequest.httpRequest();
        HttpUriRequestBase request = new HttpUriRequestBase(source.method().name(), source.getUri());
        source.forEachHeader((name, values) -> {
            if (!name.equalsIgnoreCase(HttpHeaders.CONTENT_LENGTH)) {
                values.forEach(value -> request.addHeader(name, value));
            }
        });
        long contentLength = source.firstMatchingHeader(HttpHeaders.CONTENT_LENGTH)
                .map(Long::parseLong)
                .orElse(-1L);
        executeRequest
                .contentStreamProvider()
                .ifPresent(content -> request.setEntity(new EntityTemplate(
                        contentLength, null, null, output -> content.newStream().transferTo(output))));
        CloseableHttpClient client = isBulk(source, contentLength) ? transferClient : requestClient;
        return new ExecutableHttpRequest() {
            @Override
            public HttpExecuteResponse call() throws IOException {
                ClassicHttpResponse response = client.executeOpen(null, request, null);
                Header date = response.getFirstHeader(HttpHeaders.DATE);
                if (date != null) {
                    health.recordDateHeader(date.getValue());
                }
                return convertResponse(response, this::abort);
            }

            @Override
            public void abort() {
                request.abort();
            }
        };
    }

    private static boolean isBulk(SdkHttpRequest request, long contentLength) {
        return request.firstMatchingHeader(HttpHeaders.RANGE)
                .map(range -> RangeHeader.parseHeader(range).isBulk())
                .orElseGet(() -> TransferClass.classifyUpload(
                                request.firstMatchingHeader(HttpHeaders.IF_MATCH)
                                        .isPresent(),
                                request.firstMatchingHeader(HttpHeaders.IF_NONE_MATCH)
                                        .isPresent(),
                                contentLength)
                        == TransferClass.BULK);
    }

    /** The connection returns to the pool when the body has been read or closed, or at once if there is none. */
    private static HttpExecuteResponse convertResponse(ClassicHttpResponse response, Runnable abort)
            throws IOException {
        SdkHttpResponse.Builder head =
                SdkHttpResponse.builder().statusCode(response.getCode()).statusText(response.getReasonPhrase());
        for (Header header : response.getHeaders()) {
            head.appendHeader(header.getName(), header.getValue());
        }
        HttpEntity entity = response.getEntity();
        return HttpExecuteResponse.builder()
                .response(head.build())
                .responseBody(entity == null ? null : AbortableInputStream.create(entity.getContent(), abort::run))
                .build();
    }

    @Override
    public void close() {
        requestClient.close(CloseMode.IMMEDIATE);
        transferClient.close(CloseMode.IMMEDIATE);
    }
}
