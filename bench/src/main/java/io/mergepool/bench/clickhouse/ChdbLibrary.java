package io.mergepool.bench.clickhouse;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** ClickHouse in this process, through the C API of chDB. The engine stays loaded until the process ends. */
final class ChdbLibrary {
    private static final Map<String, FunctionDescriptor> SIGNATURES = Map.ofEntries(
            Map.entry("set_signal_handlers_enabled", FunctionDescriptor.ofVoid(JAVA_INT)),
            Map.entry("connect", FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS)),
            Map.entry("close_conn", FunctionDescriptor.ofVoid(ADDRESS)),
            Map.entry("query", FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS, ADDRESS)),
            Map.entry("result_error", FunctionDescriptor.of(ADDRESS, ADDRESS)),
            Map.entry("result_buffer", FunctionDescriptor.of(ADDRESS, ADDRESS)),
            Map.entry("result_length", FunctionDescriptor.of(JAVA_LONG, ADDRESS)),
            Map.entry("destroy_query_result", FunctionDescriptor.ofVoid(ADDRESS)),
            Map.entry("stream_insert", FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS, ADDRESS)),
            Map.entry("stream_append", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_LONG)),
            Map.entry("stream_done", FunctionDescriptor.of(ADDRESS, ADDRESS)),
            Map.entry("destroy_insert_stream", FunctionDescriptor.ofVoid(ADDRESS)));
    private static final String FORMAT = "ArrowStream";

    private final Map<String, MethodHandle> functions = new HashMap<>();
    private final List<String> arguments;
    private final List<MemorySegment> connectionHandles = new ArrayList<>();

    ChdbLibrary(Path libraryFile, Path dataDirectory, Path configurationFile) {
        SymbolLookup lookup = SymbolLookup.libraryLookup(libraryFile, Arena.global());
        SIGNATURES.forEach((name, signature) -> functions.put(
                name, Linker.nativeLinker().downcallHandle(lookup.findOrThrow("chdb_" + name), signature)));
        arguments = List.of(
                "clickhouse",
                "--path=" + dataDirectory,
                "--config-file=" + configurationFile,
                "--send_crash_reports.enabled=0");
        // The JVM needs its own signal handlers.
        callFunction("set_signal_handlers_enabled", 0);
    }

    /** Returns a connection with the settings in {@code assignments}, for use on one thread at a time. */
    synchronized MemorySegment openConnection(String assignments) {
        MemorySegment pointers = Arena.global().allocate(ADDRESS, arguments.size());
        for (int index = 0; index < arguments.size(); index++) {
            pointers.setAtIndex(ADDRESS, index, Arena.global().allocateFrom(arguments.get(index)));
        }
        MemorySegment handle = (MemorySegment) callFunction("connect", arguments.size(), pointers);
        if (handle.address() == 0) {
            throw new IllegalStateException("chdb_connect failed: arguments=" + arguments);
        }
        connectionHandles.add(handle);
        MemorySegment connection = handle.reinterpret(ADDRESS.byteSize()).get(ADDRESS, 0);
        runQuery(connection, "SET " + assignments);
        return connection;
    }

    /** No connection may be in use. */
    synchronized void closeConnections() {
        connectionHandles.forEach(handle -> callFunction("close_conn", handle));
        connectionHandles.clear();
    }

    /** Returns the result as an Arrow IPC stream. */
    byte[] runQuery(MemorySegment connection, String sql) {
        try (Arena arena = Arena.ofConfined()) {
            return readResult(callFunction("query", connection, arena.allocateFrom(sql), arena.allocateFrom(FORMAT)));
        }
    }

    void insertRows(MemorySegment connection, String insertSql, byte[] arrowStream) {
        try (Arena arena = Arena.ofConfined()) {
            Object stream = callFunction(
                    "stream_insert", connection, arena.allocateFrom(insertSql), arena.allocateFrom(FORMAT));
            try {
                // The result of stream_done carries any error of the earlier calls.
                callFunction(
                        "stream_append", stream, arena.allocateFrom(JAVA_BYTE, arrowStream), (long) arrowStream.length);
                readResult(callFunction("stream_done", stream));
            } finally {
                callFunction("destroy_insert_stream", stream);
            }
        }
    }

    /** Ends the process without running exit handlers. */
    static void exitProcess(int exitCode) {
        Linker linker = Linker.nativeLinker();
        try {
            linker.downcallHandle(linker.defaultLookup().findOrThrow("_exit"), FunctionDescriptor.ofVoid(JAVA_INT))
                    .invokeExact(exitCode);
        } catch (Throwable error) {
            throw new IllegalStateException("Cannot call the native function _exit", error);
        }
    }

    private byte[] readResult(Object result) {
        try {
            MemorySegment error = (MemorySegment) callFunction("result_error", result);
            if (error.address() != 0) {
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT,
                        "ClickHouse: " + error.reinterpret(Long.MAX_VALUE).getString(0));
            }
            return ((MemorySegment) callFunction("result_buffer", result))
                    .reinterpret((Long) callFunction("result_length", result))
                    .toArray(JAVA_BYTE);
        } finally {
            callFunction("destroy_query_result", result);
        }
    }

    private Object callFunction(String name, Object... values) {
        try {
            return Objects.requireNonNull(functions.get(name)).invokeWithArguments(values);
        } catch (Throwable error) {
            throw new IllegalStateException("Cannot call the native function " + name, error);
        }
    }
}
