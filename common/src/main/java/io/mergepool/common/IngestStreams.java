package io.mergepool.common;

import io.grpc.Metadata;

/** What nodes and clients share about an ingest stream: a DoPut call that commits each of its batches. See docs/writing.md. */
public final class IngestStreams {
    /** The ingest option that selects a stream, with the value {@code true}. */
    public static final String OPTION_NAME = "commit_each_batch";

    /** A response header of each ingest, by which a node tells that it knows the option. */
    public static final Metadata.Key<String> SUPPORT_HEADER =
            Metadata.Key.of("mergepool-ingest-streams", Metadata.ASCII_STRING_MARSHALLER);

    /** A node handles a message up to this size on its network thread. For a larger one, a call of its own adds little. */
    public static final int MAX_SMALL_MESSAGE_BYTES = 256 << 10;

    private IngestStreams() {}
}
