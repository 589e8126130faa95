package io.mergepool.simulation;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.ObjectStore.ObjectAttributes;
import io.mergepool.store.ObjectStore.ObjectSummary;
import io.mergepool.store.ObjectStore.StoredObject;
import io.mergepool.store.TransferClass;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The store's linearizable state, and clients whose requests fail, lose their response or land late. */
final class SimulatedBucket {
    enum Operation {
        PUT,
        GET,
        HEAD,
        LIST,
        DELETE
    }

    enum Fault {
        NONE,
        /** The request is not applied. */
        FAIL,
        LOSE_RESPONSE,
        /** The client sees an error, and the request is applied up to {@link #MAX_LANDING_DELAY} later. */
        LAND_LATE,
        /** The request succeeds, and an earlier transmission is applied again later. */
        DUPLICATE,
        /** The SDK repeats an applied request and returns the second response: 412 against its own write. */
        RETRY_SILENTLY,
        /** A conditional write gets 409 and is not applied. */
        CONFLICT,
        /** The request is applied at once, but its response takes seconds. */
        SLOW_RESPONSE,
        /** The request waits for {@link #releaseHeldRequests}. */
        HOLD,
        /** The client sees an error, and the request waits for {@link #releaseHeldRequests}. */
        FAIL_AND_HOLD,
        /** The request is not applied, with an error that only an operator can end, as in a full store. */
        REFUSE
    }

    /** @param newObjectBytes 0 unless the request is a PUT without If-Match */
    record Request(
            String processName, Operation operation, String key, int newObjectBytes, TransferClass smallUploadClass) {}

    /** Sees each change in the task that applies it. */
    interface Listener {
        void handleWrite(String key, byte[] body);

        void handleDelete(String key);

        /** Sees each unconditional PUT when it is sent, whether or not it is applied. */
        default void handleUploadRequest(String key, ByteBuffer body) {}
    }

    static final Duration MAX_LANDING_DELAY = Duration.ofSeconds(15);

    private static final List<Fault> RANDOM_FAULTS = List.copyOf(EnumSet.range(Fault.FAIL, Fault.SLOW_RESPONSE));

    private final Simulator simulator;
    private final SimulatedNetwork network;
    private final InMemoryObjectStore contents = new InMemoryObjectStore();
    private final List<Listener> listeners = new ArrayList<>();
    private final List<Runnable> heldRequests = new ArrayList<>();
    private Function<Request, Fault> faultScript = request -> Fault.NONE;
    private final Map<String, Function<String, Duration>> responseDelaysByName = new HashMap<>();
    private final Map<String, Function<Request, Duration>> uploadDelaysByName = new HashMap<>();
    private double faultProbability;

    SimulatedBucket(Simulator simulator, SimulatedNetwork network) {
        this.simulator = simulator;
        this.network = network;
    }

    void addListener(Listener listener) {
        listeners.add(listener);
    }

    void removeListener(Listener listener) {
        listeners.remove(listener);
    }

    void setFaultProbability(double probability) {
        faultProbability = probability;
    }

    double getFaultProbability() {
        return faultProbability;
    }

    void setFaultScript(Function<Request, Fault> script) {
        faultScript = script;
    }

    /** Adds {@code delay} to every response to the process {@code name}. */
    void setResponseDelay(String name, Duration delay) {
        setResponseDelay(name, delay, _ -> true);
    }

    /** Adds {@code delay} to the responses to the process {@code name} for the keys that match {@code keyFilter}. */
    void setResponseDelay(String name, Duration delay, Predicate<String> keyFilter) {
        responseDelaysByName.put(name, key -> keyFilter.test(key) ? delay : Duration.ZERO);
    }

    /** Makes each PUT of the process {@code name} that creates an object of more than {@code minBytes} land {@code delay} later. */
    void setUploadDelay(String name, int minBytes, Duration delay) {
        uploadDelaysByName.put(name, request -> request.newObjectBytes() > minBytes ? delay : Duration.ZERO);
    }

    int getHeldRequestCount() {
        return heldRequests.size();
    }

    /** Ends the fault script and applies the held requests in order. */
    void releaseHeldRequests() {
        faultScript = request -> Fault.NONE;
        heldRequests.forEach(simulator.loop::execute);
        heldRequests.clear();
    }

    /** Returns the state itself: no latency, no faults and no listeners. */
    ObjectStore getContents() {
        return contents;
    }

    Optional<byte[]> readObject(String key) {
        return findSharedBody(key).map(byte[]::clone);
    }

    /** Like {@link #readObject}, without a copy. The caller must not change the result. */
    Optional<byte[]> findSharedBody(String key) {
        return contents.findSharedBody(key);
    }

    List<String> listKeys(String prefix) {
        return contents.list(prefix).join().stream().map(ObjectSummary::key).toList();
    }

    ObjectStore createClient(SimulatedProcess process) {
        return new Client(process);
    }

    private void notifyWrite(String key, ByteBuffer body) {
        byte[] bytes = new byte[body.remaining()];
        body.duplicate().get(bytes);
        simulator.recordEvent("put", key + " " + Arrays.hashCode(bytes));
        listeners.forEach(listener -> listener.handleWrite(key, bytes));
    }

    private final class Client implements ObjectStore {
        private final SimulatedProcess process;

        Client(SimulatedProcess process) {
            this.process = process;
        }

        private Fault chooseFault(Request request) {
            if (network.isBlocked(process.getName(), SimulatedNetwork.STORE_NAME)) {
                return Fault.FAIL;
            }
            if (network.isBlocked(SimulatedNetwork.STORE_NAME, process.getName())) {
                return Fault.LOSE_RESPONSE;
            }
            return simulator.drawBoolean(faultProbability)
                    ? simulator.drawElement(RANDOM_FAULTS)
                    : faultScript.apply(request);
        }

        private <T> CompletableFuture<T> sendRequest(
                Operation operation, String key, Supplier<CompletableFuture<T>> effect) {
            return sendRequest(operation, key, 0, TransferClass.CONTROL, effect, null);
        }

        /** @param conflictResponse null unless the request is a conditional write */
        private <T> CompletableFuture<T> sendRequest(
                Operation operation,
                String key,
                int newObjectBytes,
                TransferClass smallUploadClass,
                Supplier<CompletableFuture<T>> effect,
                @Nullable T conflictResponse) {
            CompletableFuture<T> result = new CompletableFuture<>();
            Request request = new Request(process.getName(), operation, key, newObjectBytes, smallUploadClass);
            Fault fault = chooseFault(request);
            if (fault != Fault.NONE) {
                simulator.recordEvent("store fault " + fault, key);
            }
            Runnable apply = () -> {
                var _ = effect.get();
            };
            Runnable applyLate =
                    () -> simulator.loop.schedule(simulator.drawMillis(0, MAX_LANDING_DELAY.toMillis()), apply);
            Runnable applyAndRespond =
                    () -> sendResponse(key, effect.get(), result, fault == Fault.SLOW_RESPONSE ? 4000 : 10);
            Runnable fail = () -> sendResponse(
                    key,
                    CompletableFuture.failedFuture(new MergepoolException(
                            fault == Fault.REFUSE ? ErrorCode.PERMISSION_DENIED : ErrorCode.UNAVAILABLE,
                            "Injected fault " + fault)),
                    result,
                    300);
            List<Runnable> steps = switch (fault) {
                case NONE, SLOW_RESPONSE -> List.of(applyAndRespond);
                case FAIL, REFUSE -> List.of(fail);
                case LOSE_RESPONSE -> List.of(apply, fail);
                case LAND_LATE -> List.of(applyLate, fail);
                case DUPLICATE -> List.of(applyAndRespond, applyLate);
                case RETRY_SILENTLY -> List.of(apply, applyAndRespond);
                case CONFLICT ->
                    List.of(
                            conflictResponse == null
                                    ? fail
                                    : () -> sendResponse(
                                            key, CompletableFuture.completedFuture(conflictResponse), result, 10));
                case HOLD -> List.of(() -> heldRequests.add(applyAndRespond));
                case FAIL_AND_HOLD -> List.of(() -> heldRequests.add(apply), fail);
            };
            Duration uploadDelay = uploadDelaysByName
                    .getOrDefault(process.getName(), _ -> Duration.ZERO)
                    .apply(request);
            simulator.loop.schedule(simulator.drawMillis(1, 20).plus(uploadDelay), () -> steps.forEach(Runnable::run));
            return result;
        }

        private <T> void sendResponse(
                String key, CompletableFuture<T> response, CompletableFuture<T> result, long maxDelayMillis) {
            process.schedule(
                    simulator
                            .drawMillis(1, maxDelayMillis)
                            .plus(responseDelaysByName
                                    .getOrDefault(process.getName(), _ -> Duration.ZERO)
                                    .apply(key)),
                    () -> {
                        if (response.isCompletedExceptionally()) {
                            result.completeExceptionally(response.exceptionNow());
                        } else {
                            result.complete(response.resultNow());
                        }
                    });
        }

        private CompletableFuture<Optional<String>> putConditionally(
                String key,
                ByteBuffer body,
                int newObjectBytes,
                TransferClass smallUploadClass,
                Supplier<CompletableFuture<Optional<String>>> write) {
            return sendRequest(
                    Operation.PUT,
                    key,
                    newObjectBytes,
                    smallUploadClass,
                    () -> {
                        CompletableFuture<Optional<String>> etag = write.get();
                        etag.join().ifPresent(_ -> notifyWrite(key, body));
                        return etag;
                    },
                    Optional.empty());
        }

        @Override
        public CompletableFuture<Void> put(String key, ByteBuffer body) {
            return put(key, body, TransferClass.CONTROL);
        }

        @Override
        public CompletableFuture<Void> put(String key, ByteBuffer body, TransferClass smallUploadClass) {
            listeners.forEach(listener -> listener.handleUploadRequest(key, body));
            return sendRequest(
                    Operation.PUT,
                    key,
                    body.remaining(),
                    smallUploadClass,
                    () -> {
                        CompletableFuture<Void> response = contents.put(key, body);
                        notifyWrite(key, body);
                        return response;
                    },
                    null);
        }

        @Override
        public CompletableFuture<Optional<String>> putIfAbsent(String key, ByteBuffer body) {
            return putIfAbsent(key, body, TransferClass.CONTROL);
        }

        @Override
        public CompletableFuture<Optional<String>> putIfAbsent(
                String key, ByteBuffer body, TransferClass smallUploadClass) {
            return putConditionally(
                    key, body, body.remaining(), smallUploadClass, () -> contents.putIfAbsent(key, body));
        }

        @Override
        public CompletableFuture<Optional<String>> putIfMatch(String key, ByteBuffer body, String expectedEtag) {
            return putConditionally(
                    key, body, 0, TransferClass.CONTROL, () -> contents.putIfMatch(key, body, expectedEtag));
        }

        @Override
        public CompletableFuture<Optional<StoredObject>> get(String key) {
            return sendRequest(Operation.GET, key, () -> contents.get(key));
        }

        @Override
        public CompletableFuture<byte[]> getRange(String key, long offset, int length) {
            return sendRequest(Operation.GET, key, () -> contents.getRange(key, offset, length));
        }

        @Override
        public CompletableFuture<Optional<ObjectAttributes>> getAttributes(String key) {
            return sendRequest(Operation.HEAD, key, () -> contents.getAttributes(key));
        }

        @Override
        public CompletableFuture<List<ObjectSummary>> list(String prefix) {
            return sendRequest(Operation.LIST, prefix, () -> contents.list(prefix));
        }

        @Override
        public CompletableFuture<Void> delete(List<String> keys) {
            return sendRequest(Operation.DELETE, keys.getFirst(), () -> {
                for (String key : keys) {
                    simulator.recordEvent("delete", key);
                    listeners.forEach(listener -> listener.handleDelete(key));
                }
                return contents.delete(keys);
            });
        }
    }
}
