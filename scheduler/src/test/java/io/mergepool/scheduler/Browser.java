package io.mergepool.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** One tab of a headless Chromium, driven through the DevTools protocol. */
final class Browser implements AutoCloseable, WebSocket.Listener {
    private final ObjectMapper mapper = new ObjectMapper();
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final BlockingQueue<String> responses = new LinkedBlockingQueue<>();
    private final StringBuilder partialResponse = new StringBuilder();
    private final Path portFile;
    private final Process process;
    private WebSocket socket;

    Browser(Path profileDirectory) throws Exception {
        ExternalPrograms.assumeInstalled("chromium");
        portFile = profileDirectory.resolve("DevToolsActivePort");
        List<String> command = new ArrayList<>(List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1280,1100",
                "--user-data-dir=" + profileDirectory,
                "--remote-debugging-port=0",
                "about:blank"));
        if (System.getProperty("user.name").equals("root")) {
            // Chromium refuses to start as root with its sandbox.
            command.add(1, "--no-sandbox");
        }
        process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    void openPage(String url) throws Exception {
        while (!Files.exists(portFile) || Files.readAllLines(portFile).size() < 2) {
            assertThat(process.isAlive()).isTrue();
            Thread.sleep(50);
        }
        URI uri = URI.create("http://127.0.0.1:" + Files.readAllLines(portFile).getFirst() + "/json/new");
        String tab = client.send(
                        HttpRequest.newBuilder(uri)
                                .PUT(HttpRequest.BodyPublishers.noBody())
                                .build(),
                        HttpResponse.BodyHandlers.ofString())
                .body();
        socket = client.newWebSocketBuilder()
                .buildAsync(
                        URI.create(
                                mapper.readTree(tab).get("webSocketDebuggerUrl").asText()),
                        this)
                .get();
        callMethod("Page.navigate", Map.of("url", url));
    }

    String evaluateScript(String expression) throws Exception {
        return callMethod("Runtime.evaluate", Map.of("expression", expression))
                .at("/result/value")
                .asText();
    }

    /** Returns the page's visible text once it contains {@code expectedText}. */
    String waitForText(String expectedText) throws Exception {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(40);
        String text = "";
        while (!text.contains(expectedText) && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(50);
            text = evaluateScript("document.body.innerText");
        }
        assertThat(text).contains(expectedText);
        return text;
    }

    /** Returns once the dashboard has rendered a refresh that began after this call. */
    void waitForRefresh() throws Exception {
        // Each refresh ends by scheduling the next, and the first may have begun already.
        callMethod("Runtime.evaluate", Map.of("awaitPromise", true, "expression", """
                new Promise((resolve) => {
                  let refreshCount = 0;
                  const schedule = setTimeout;
                  window.setTimeout = (task, delayMillis) => {
                    if (++refreshCount === 2) {
                      window.setTimeout = schedule;
                      resolve();
                    }
                    return schedule(task, delayMillis);
                  };
                })"""));
    }

    JsonNode callMethod(String method, Map<String, Object> parameters) throws Exception {
        socket.sendText(mapper.writeValueAsString(Map.of("id", 1, "method", method, "params", parameters)), true)
                .get();
        return mapper.readTree(responses.take()).path("result");
    }

    @Override
    public CompletionStage<?> onText(WebSocket source, CharSequence text, boolean isLast) {
        partialResponse.append(text);
        if (isLast) {
            responses.add(partialResponse.toString());
            partialResponse.setLength(0);
        }
        return WebSocket.Listener.super.onText(source, text, isLast);
    }

    @Override
    public void close() {
        client.shutdownNow();
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly().onExit().join();
    }
}
