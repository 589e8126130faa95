package io.mergepool.blobserver.network;

import io.mergepool.blobserver.Threads;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Resolves host names on its own threads. Netty's default blocks the event loop, which also carries heartbeats. */
final class BackgroundResolverGroup extends AddressResolverGroup<InetSocketAddress> {
    /** {@link InetAddress#getAllByName}, or a fake in tests. */
    interface HostLookup {
        InetAddress[] findAddresses(String host) throws UnknownHostException;
    }

    private final HostLookup lookup;
    private final ExecutorService lookupExecutor = Executors.newCachedThreadPool(Threads.createFactory("blob-dns"));

    BackgroundResolverGroup(HostLookup lookup) {
        this.lookup = lookup;
    }

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor eventLoop) {
        return new InetNameResolver(eventLoop) {
            @Override
            protected void doResolve(String host, Promise<InetAddress> promise) {
                startLookup(host, promise, List::getFirst);
            }

            @Override
            protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
                startLookup(host, promise, Function.identity());
            }
        }.asAddressResolver();
    }

    private <T> void startLookup(String host, Promise<T> promise, Function<List<InetAddress>, T> selector) {
        lookupExecutor.execute(() -> {
            try {
                promise.trySuccess(selector.apply(List.of(lookup.findAddresses(host))));
            } catch (UnknownHostException error) {
                promise.tryFailure(error);
            }
        });
    }

    @Override
    public void close() {
        super.close();
        lookupExecutor.shutdownNow();
    }
}
