package io.mergepool.common;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A role's HTTP(S) listener on --status-port. /health answers 503 until the readiness check is set and passes. */
public final class StatusServer implements AutoCloseable {
    /** The response header of /health that tells a process from another one that has taken its port. */
    public static final String PROCESS_ID_HEADER = "Mergepool-Process-Id";

    private static final int MAX_CONNECTION_COUNT = 1_000;
    private static final int MAX_HEADER_BYTES = 32 << 10;
    private static final int REQUEST_TIMEOUT_SECONDS = 30;

    private final HttpServer server;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private volatile BooleanSupplier readinessCheck = () -> false;
    private volatile Supplier<Optional<String>> problemCheck = Optional::empty;

    private StatusServer(HttpServer server) {
        this.server = server;
    }

    public static StatusServer start(ListenerOptions listener, TlsSettings tls) {
        // The JDK's server takes its settings from system properties only.
        System.setProperty("jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTION_COUNT));
        System.setProperty("sun.net.httpserver.maxReqTime", Integer.toString(REQUEST_TIMEOUT_SECONDS));
        System.setProperty("sun.net.httpserver.maxReqHeaderSize", Integer.toString(MAX_HEADER_BYTES));
        System.setProperty("sun.net.httpserver.nodelay", "true");
        StatusServer statusServer = new StatusServer(bindServer(listener.getStatusAddress(tls), tls));
        statusServer.startServing();
        return statusServer;
    }

    private static HttpServer bindServer(InetSocketAddress address, TlsSettings tls) {
        try {
            if (!tls.isEnabled()) {
                return HttpServer.create(address, 0);
            }
            HttpsConfigurator configurator = new HttpsConfigurator(tls.createJdkServerContext());
            HttpsServer server = HttpsServer.create(address, 0);
            server.setHttpsConfigurator(configurator);
            return server;
        } catch (IOException error) {
            throw new UncheckedIOException(
                    "Cannot bind --status-port=%d: %s".formatted(address.getPort(), error.getMessage()), error);
        }
    }

    private void startServing() {
        new JvmMemoryMetrics().bindTo(registry);
        new JvmThreadMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new FileDescriptorMetrics().bindTo(registry);
        addHandler("/health", exchange -> {
            exchange.getResponseHeaders()
                    .set(
                            PROCESS_ID_HEADER,
                            Long.toString(ProcessHandle.current().pid()));
            Optional<String> problem = problemCheck
                    .get()
                    .or(() -> readinessCheck.getAsBoolean() ? Optional.empty() : Optional.of("not ready"));
            sendText(exchange, problem.isEmpty() ? 200 : 503, "text/plain", problem.orElse("ready") + "\n");
        });
        addHandler("/metrics", exchange -> sendText(exchange, 200, "text/plain; version=0.0.4", registry.scrape()));
        server.setExecutor(executor);
        server.start();
    }

    public MeterRegistry getRegistry() {
        return registry;
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    public void setReadinessCheck(BooleanSupplier check) {
        readinessCheck = check;
    }

    /** While {@code check} returns a cause, /health answers 503 with it. */
    public void setProblemCheck(Supplier<Optional<String>> check) {
        problemCheck = check;
    }

    /** Serves the paths that start with {@code pathPrefix}. {@code handler} runs on a virtual thread. */
    public void addHandler(String pathPrefix, HttpHandler handler) {
        server.createContext(pathPrefix, exchange -> {
            try (exchange) {
                handler.handle(exchange);
            }
        });
    }

    /** Sends a complete response in UTF-8. */
    public static void sendText(HttpExchange exchange, int statusCode, String mediaType, String text)
            throws IOException {
        byte[] body = text.getBytes(StandardCharsets.UTF_8);
        boolean hasBody = body.length > 0 && !exchange.getRequestMethod().equals("HEAD");
        exchange.getResponseHeaders().set("Content-Type", mediaType + "; charset=utf-8");
        exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
        exchange.sendResponseHeaders(statusCode, hasBody ? body.length : -1);
        if (hasBody) {
            exchange.getResponseBody().write(body);
        }
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
        registry.close();
    }
}
