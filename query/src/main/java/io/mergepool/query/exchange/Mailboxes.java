package io.mergepool.query.exchange;

import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.format.batch.BatchCodec;
import io.mergepool.format.batch.RowBatch;
import io.mergepool.memory.MemoryReservation;
import io.mergepool.protocol.ExchangeCredit;
import io.mergepool.protocol.ExchangeRows;
import io.mergepool.protocol.QueryMessage;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Routes the messages of one query between this node's inboxes and outboxes and the other nodes. Thread-safe. */
public final class Mailboxes {
    public static final int COORDINATOR = 0;

    /** Below gRPC's limit, whose violation would end the stream for every query. */
    private static final int MAX_MESSAGE_BYTES = 60 << 20;

    /** The senders of an exchange share this much of a receiver's memory. Each worker can exceed it by one batch. */
    private static final int INBOX_BYTES = 8 << 20;

    private static final int MAX_WINDOW_BYTES = 2 << 20;

    /** No exchange of a plan has it. */
    private static final int RESPONSE_EXCHANGE_ID = Integer.MAX_VALUE;

    final long queryId;
    final int nodeIndex;
    final MemoryReservation memory;
    private final IntFunction<QueryLink> connector;
    private final AtomicReferenceArray<QueryLink> links;
    private final Map<Integer, Inbox> inboxes = new ConcurrentHashMap<>();
    private final Map<Integer, Outbox> outboxes = new ConcurrentHashMap<>();
    private final BitSet respondingNodes = new BitSet();
    private final CompletableFuture<Void> responseOfAllNodes = new CompletableFuture<>();

    private volatile boolean hasResponded;

    /** @param connector returns the link to a node by its index */
    public Mailboxes(
            long queryId, int nodeIndex, int nodeCount, IntFunction<QueryLink> connector, MemoryReservation memory) {
        this.queryId = queryId;
        this.nodeIndex = nodeIndex;
        this.connector = connector;
        this.memory = memory;
        this.links = new AtomicReferenceArray<>(nodeCount);
        recordResponse(nodeIndex);
    }

    public int getNodeCount() {
        return links.length();
    }

    int getWindowBytes() {
        return Math.min(MAX_WINDOW_BYTES, INBOX_BYTES / getNodeCount());
    }

    /** Completes when every other node has sent rows or {@link #sendResponse}, as it does only after it has taken its snapshots. */
    public CompletableFuture<Void> getResponseOfAllNodes() {
        return responseOfAllNodes;
    }

    /** Returns whether every other node has sent its last rows of the plan's first exchange. */
    public boolean hasAllRowsOfFirstExchange() {
        for (int senderIndex = 0; senderIndex < getNodeCount(); senderIndex++) {
            if (senderIndex != nodeIndex && !getInbox(0).hasFinished(senderIndex)) {
                return false;
            }
        }
        return true;
    }

    /** Sends the coordinator a message without rows, unless it has had one from this node.  */
    public void sendResponse() {
        if (!hasResponded) {
            sendRows(
                    COORDINATOR,
                    ExchangeRows.newBuilder()
                            .setExchangeId(RESPONSE_EXCHANGE_ID)
                            .build(),
                    null);
        }
    }

    private synchronized void recordResponse(int senderIndex) {
        respondingNodes.set(senderIndex);
        if (respondingNodes.cardinality() == getNodeCount()) {
            responseOfAllNodes.complete(null);
        }
    }

    /** The query keeps its first link to a node, so it cannot lose a message without failing. */
    public QueryLink getLink(int receiverIndex) {
        return links.updateAndGet(receiverIndex, link -> link != null ? link : connector.apply(receiverIndex));
    }

    void openLinks() {
        IntStream.range(0, getNodeCount()).filter(index -> index != nodeIndex).forEach(this::getLink);
    }

    public boolean usesLink(QueryLink link) {
        return IntStream.range(0, links.length()).anyMatch(index -> link.equals(links.get(index)));
    }

    /**
     * Returns whether this is the coordinator and the node behind {@code link} has started its fragment. If that node then
     * ends the link in order, the fragment has finished and all its rows have arrived.
     */
    public synchronized boolean hasResponseOver(QueryLink link) {
        return nodeIndex == COORDINATOR && respondingNodes.stream().anyMatch(index -> link.equals(links.get(index)));
    }

    public void sendMessage(int receiverIndex, QueryMessage.Builder content) {
        QueryMessage message =
                content.setQueryId(queryId).setSenderIndex(nodeIndex).build();
        checkMessageSize(message.getSerializedSize());
        getLink(receiverIndex).sendMessage(message);
    }

    static void checkMessageSize(long sizeBytes) {
        if (sizeBytes > MAX_MESSAGE_BYTES) {
            throw new MergepoolException(
                    ErrorCode.QUERY_LIMIT_EXCEEDED,
                    "The query's plan, or one of its rows, has %d bytes; the limit between nodes is %d"
                            .formatted(sizeBytes, MAX_MESSAGE_BYTES));
        }
    }

    /** Takes rows or a credit. Does not block. */
    public void receiveMessage(QueryMessage message) {
        int sender = message.getSenderIndex();
        if (message.hasCredit()) {
            receiveCredit(sender, message.getCredit());
            return;
        }
        ExchangeRows rows = message.getRows();
        ReceivedBatch batch = rows.getBatch().isEmpty()
                ? null
                : new ReceivedBatch(
                        sender,
                        rows.getSizeBytes(),
                        rows.getBatch().size(),
                        () -> BatchCodec.decode(rows.getBatch().toByteArray()));
        getInbox(rows.getExchangeId()).addBatch(sender, batch, rows.getIsLast());
        recordResponse(sender);
    }

    Inbox getInbox(int exchangeId) {
        return inboxes.computeIfAbsent(exchangeId, _ -> new Inbox(this, exchangeId));
    }

    /** A receiver may close an exchange before this node has reached it. */
    Outbox getOutbox(int exchangeId) {
        return outboxes.computeIfAbsent(exchangeId, _ -> new Outbox(this, exchangeId));
    }

    void sendRows(int receiverIndex, ExchangeRows message, @Nullable RowBatch rows) {
        if (receiverIndex == nodeIndex) {
            getInbox(message.getExchangeId())
                    .addBatch(
                            nodeIndex,
                            rows == null
                                    ? null
                                    : new ReceivedBatch(
                                            nodeIndex, message.getSizeBytes(), message.getSizeBytes(), () -> rows),
                            message.getIsLast());
        } else {
            sendMessage(receiverIndex, QueryMessage.newBuilder().setRows(message));
            if (receiverIndex == COORDINATOR) {
                hasResponded = true;
            }
        }
    }

    void sendCredit(int senderIndex, ExchangeCredit credit) {
        if (senderIndex == nodeIndex) {
            receiveCredit(nodeIndex, credit);
        } else {
            sendMessage(senderIndex, QueryMessage.newBuilder().setCredit(credit));
        }
    }

    private void receiveCredit(int receiverIndex, ExchangeCredit credit) {
        getOutbox(credit.getExchangeId()).addCredit(receiverIndex, credit);
    }

    /** Drops the unread rows and the suspended workers of a query that has ended. */
    public void discardContents() {
        inboxes.values().forEach(Inbox::discardBatches);
        outboxes.clear();
    }
}
