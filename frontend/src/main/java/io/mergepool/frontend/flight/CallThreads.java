package io.mergepool.frontend.flight;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.MessageLite;
import io.grpc.Context;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * The threads of a DoGet or GetFlightInfo call. A server that puts them into the call's context delivers all events of a call with a
 * {@linkplain #isSmallRequest small request} on the network thread, and the handler changes threads by itself.
 *
 * @param isTableCached whether the warehouse finds the caller's table of that name without blocking
 */
public record CallThreads(Executor networkThread, Executor blockingExecutor, Predicate<String> isTableCached) {
    public static final Context.Key<CallThreads> KEY = Context.key("mergepool.call.threads");

    /** For a call whose events arrive on threads that may block. */
    static final CallThreads BLOCKING =
            new CallThreads(MoreExecutors.directExecutor(), MoreExecutors.directExecutor(), _ -> false);

    /** The reservation of every call covers such a request's objects. */
    private static final int MAX_SMALL_REQUEST_BYTES = 2048;

    public static boolean isSmallRequest(Object request) {
        return ((MessageLite) request).getSerializedSize() <= MAX_SMALL_REQUEST_BYTES;
    }

    /** Returns the threads of the call that this thread is handling. Their tasks run in that call's context. */
    static CallThreads getThreads(MessageLite request) {
        Context context = Context.current();
        CallThreads threads = KEY.get(context);
        return threads == null || !isSmallRequest(request)
                ? BLOCKING
                : new CallThreads(
                        context.fixedContextExecutor(threads.networkThread),
                        context.fixedContextExecutor(threads.blockingExecutor),
                        threads.isTableCached);
    }
}
