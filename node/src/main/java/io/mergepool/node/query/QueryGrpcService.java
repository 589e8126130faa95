package io.mergepool.node.query;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.QueryList;
import io.mergepool.protocol.QueryMessage;
import io.mergepool.protocol.QuerySelection;
import io.mergepool.protocol.QueryServiceGrpc;
import io.mergepool.query.execution.QueryEngine;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The query calls from other nodes of the group. No method blocks. */
public final class QueryGrpcService extends QueryServiceGrpc.QueryServiceImplBase {
    private final QueryEngine engine;
    private final Set<StreamLink> openLinks = ConcurrentHashMap.newKeySet();

    public QueryGrpcService(QueryEngine engine) {
        this.engine = engine;
    }

    @Override
    public StreamObserver<QueryMessage> exchangeMessages(StreamObserver<QueryMessage> responses) {
        StreamLink link = new StreamLink(engine, openLinks::remove);
        ((ServerCallStreamObserver<QueryMessage>) responses).setOnCancelHandler(link::onCompleted);
        link.openStream(_ -> responses);
        openLinks.add(link);
        return link;
    }

    @Override
    public void selectQueries(QuerySelection selection, StreamObserver<QueryList> observer) {
        Futures.respondLater(observer, () -> engine.startSelection(selection));
    }

    /** Ends the streams, which would otherwise keep the server from terminating. */
    public void endStreams() {
        openLinks.forEach(StreamLink::onCompleted);
    }
}
