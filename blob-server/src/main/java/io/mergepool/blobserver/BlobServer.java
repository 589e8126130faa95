package io.mergepool.blobserver;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.mergepool.blobserver.disk.BodyFiles;
import io.mergepool.blobserver.disk.BodyStore;
import io.mergepool.blobserver.disk.ChunkCache;
import io.mergepool.blobserver.disk.DataDirectory;
import io.mergepool.blobserver.network.CommitHistory;
import io.mergepool.blobserver.network.Membership;
import io.mergepool.blobserver.network.Network;
import io.mergepool.blobserver.network.Peers;
import io.mergepool.blobserver.raft.LeaderFailover;
import io.mergepool.blobserver.raft.MetadataService;
import io.mergepool.blobserver.raft.ObjectIndex;
import io.mergepool.blobserver.raft.RaftMember;
import io.mergepool.blobserver.replica.ReplicaRepairer;
import io.mergepool.blobserver.replica.Replicas;
import io.mergepool.blobserver.s3.S3Connection;
import io.mergepool.blobserver.s3.S3Metrics;
import io.mergepool.blobserver.s3.S3Operations;
import io.mergepool.blobserver.s3.SignatureVerifier;
import io.mergepool.common.ListenerOptions;
import io.mergepool.common.Secrets;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.blob.PeerHandshake;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running server: the S3 listener, the replication listener, the Raft member and the body store. */
final class BlobServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BlobServer.class);

    private final Closer closer = Closer.create();
    private final MetadataService metadata;
    private final ReplicaRepairer repairer;
    private final int port;

    BlobServer(
            BlobServerConfig config,
            ListenerOptions listener,
            Secrets secrets,
            TlsSettings tls,
            MeterRegistry registry,
            BodyFiles.FileOpener fileOpener)
            throws IOException {
        BlobServerConfig.checkSetting(
                !secrets.s3AccessKey().isEmpty() && !secrets.s3SecretKey().isEmpty(),
                "The blob service needs s3_access_key and s3_secret_key in --secrets-file");

        try {
            DataDirectory directory = closer.register(DataDirectory.open(config));
            ChunkCache cache = closer.register(new ChunkCache(config.cacheBytes()));
            Network network = closer.register(new Network(tls, listener.getMaxConnectionCount()));
            BodyStore bodies = closer.register(new BodyStore(
                    BodyFiles.open(
                            config.dataDirectory().resolve("bodies"),
                            config.spaceLimits(),
                            fileOpener,
                            directory.getHeaderKey()),
                    registry));
            CommitHistory history = new CommitHistory();
            Membership membership = closer.register(new Membership(config, history));
            Peers peers = closer.register(new Peers(config, secrets.clusterSecret(), network, membership));
            ObjectIndex index = new ObjectIndex(id -> {
                cache.removeBody(id);
                bodies.releaseBody(id);
            });
            RaftMember raft = closer.register(new RaftMember(config, index, history, peers, bodies.hasBodies()));
            peers.startHeartbeats();
            metadata = closer.register(
                    new MetadataService(config, raft, index, peers, directory.getVolumeMarker(), registry));
            closer.register(new LeaderFailover(config, raft, peers));
            Replicas replicas = new Replicas(config, bodies, cache, peers);
            repairer = closer.register(new ReplicaRepairer(config, index, metadata, bodies, replicas, registry));

            HostAndPort peerAddress = config.peerAddresses().get(config.name());
            if (peerAddress != null) {
                PeerHandshake handshake = Peers.createHandshake(config, "", config.name());
                network.listen(
                        listener.getBindAddress(peerAddress.getPort(), tls),
                        pipeline -> pipeline.addLast(new PeerHandler(
                                network, secrets, handshake, membership, raft, metadata, bodies, replicas)));
            }
            S3Operations operations = new S3Operations(config, metadata, index, replicas);
            SignatureVerifier verifier = new SignatureVerifier(secrets.s3AccessKey(), secrets.s3SecretKey());
            S3Metrics metrics = new S3Metrics(registry);
            port = network.listen(
                    listener.getServiceAddress(tls),
                    pipeline -> S3Connection.addHandlers(
                            pipeline, network, verifier, operations, metrics, config.addedLatency()));
        } catch (IOException | RuntimeException error) {
            closer.close();
            throw error;
        }
        LOG.info("Started: name={}, port={}, servers={}", config.name(), port, config.getServerNames());
    }

    int getPort() {
        return port;
    }

    /** Returns whether this server has a leader, has caught up and has tried to restore every replica that it lacks. */
    boolean isReady() {
        return metadata.isServing() && repairer.hasCompletedPass();
    }

    boolean isLeader() {
        return metadata.isLeader();
    }

    /** Completes with the cause if the server cannot continue. */
    CompletableFuture<String> getFailure() {
        return metadata.getFailure();
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }
}
