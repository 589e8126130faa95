package io.mergepool.scheduler.dashboard;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.mergepool.common.BearerTokens;
import io.mergepool.common.GrpcErrors;
import io.mergepool.common.Secrets;
import io.mergepool.common.StatusServer;
import io.mergepool.scheduler.SchedulerHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Serves /dashboard, a page without data, and /dashboard/data, which requires the admin token. The page takes the token
 * from the URL's fragment, which browsers do not send to servers or proxies.
 */
public final class DashboardHandler implements HttpHandler {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final SchedulerHost host;
    private final PoolMonitor monitor;
    private final Secrets secrets;
    private final String page;
    private final String contentSecurityPolicy;

    public DashboardHandler(SchedulerHost host, PoolMonitor monitor, Secrets secrets) {
        this.host = host;
        this.monitor = monitor;
        this.secrets = secrets;
        String script = readResource("dashboard.js");
        String style = readResource("dashboard.css");
        this.page = readResource("dashboard.html").replace("/*STYLE*/", style).replace("/*SCRIPT*/", script);
        this.contentSecurityPolicy =
                "default-src 'none'; connect-src 'self'; img-src data:; frame-ancestors 'none'; script-src %s; style-src %s"
                        .formatted(createHashSource(script), createHashSource(style));
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        exchange.getResponseHeaders().set("Cache-Control", "no-store");
        exchange.getResponseHeaders().set("Content-Security-Policy", contentSecurityPolicy);
        switch (exchange.getRequestURI().getPath()) {
            case "/dashboard", "/dashboard/" -> StatusServer.sendText(exchange, 200, "text/html", page);
            case "/dashboard/data" -> sendData(exchange);
            default -> StatusServer.sendText(exchange, 404, "text/plain", "Not found");
        }
    }

    private void sendData(HttpExchange exchange) throws IOException {
        String token = BearerTokens.parseToken(exchange.getRequestHeaders().getFirst("Authorization"));
        if (!secrets.acceptsAdminToken(token)) {
            exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
            StatusServer.sendText(exchange, 401, "text/plain", "Missing or invalid admin token.");
            return;
        }
        DashboardData.Snapshot snapshot;
        try {
            snapshot = host.callScheduler(scheduler -> DashboardData.Snapshot.takeSnapshot(scheduler, monitor))
                    .join();
        } catch (CompletionException error) {
            String cause = String.valueOf(GrpcErrors.toMergepoolException(error).getMessage());
            List<String> leaderUrls =
                    CompletableFuture.supplyAsync(host::findLeaderDashboardUrl, host.getLoop()).join().stream()
                            .toList();
            StatusServer.sendText(
                    exchange,
                    503,
                    "application/json",
                    MAPPER.writeValueAsString(Map.of("error", cause, "schedulerUrls", leaderUrls)));
            return;
        }
        StatusServer.sendText(
                exchange,
                200,
                "application/json",
                MAPPER.writeValueAsString(DashboardData.fromSnapshot(host.getName(), snapshot)));
    }

    private static String createHashSource(String text) {
        byte[] hash = Hashing.sha256().hashString(text, StandardCharsets.UTF_8).asBytes();
        return "'sha256-" + Base64.getEncoder().encodeToString(hash) + "'";
    }

    private static String readResource(String name) {
        try {
            return Resources.toString(Resources.getResource(DashboardHandler.class, name), StandardCharsets.UTF_8);
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot read resource " + name, error);
        }
    }
}
