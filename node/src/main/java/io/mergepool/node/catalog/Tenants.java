package io.mergepool.node.catalog;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.Names;
import io.mergepool.common.SafetyRule;
import io.mergepool.common.Secrets;
import io.mergepool.node.routing.Peers;
import io.mergepool.node.rpc.Futures;
import io.mergepool.protocol.CatalogEdit;
import io.mergepool.protocol.CatalogTenant;
import io.mergepool.protocol.GroupCatalog;
import io.mergepool.protocol.TenantCatalog;
import io.mergepool.protocol.TenantDeletion;
import io.mergepool.protocol.TenantList;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.protocol.TenantReference;
import io.mergepool.protocol.TenantUpdate;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;

/** Creates and authenticates a group's tenants. The catalog stores only token hashes. Methods may block. */
public final class Tenants {
    private static final double MIN_WEIGHT = 0.001;
    private static final double MAX_WEIGHT = 1_000_000;

    private static final int TOKEN_HASH_BYTES = 32;

    private final Catalog catalog;
    private final Peers peers;
    private final CatalogLog log;
    private final CatalogReconciler reconciler;

    public Tenants(Catalog catalog, Peers peers, CatalogLog log, CatalogReconciler reconciler) {
        this.catalog = catalog;
        this.peers = peers;
        this.log = log;
        this.reconciler = reconciler;
    }

    public TenantCredential authenticateTenant(String token) {
        ByteString tokenHash = Secrets.hashToken(token);
        catalog.checkLease();
        return catalog.getSnapshot()
                .findCredential(tokenHash)
                .or(() -> readCredential(tokenHash))
                .orElseThrow(() -> new MergepoolException(ErrorCode.UNAUTHENTICATED, "The bearer token is not valid"));
    }

    /** Asks every stream, since a token does not name its tenant. An unavailable stream delays no token that another has. */
    private Optional<TenantCredential> readCredential(ByteString tokenHash) {
        CatalogSnapshot snapshot = catalog.readSnapshot();
        findUnloggedTenant(snapshot, tokenHash).ifPresent(reconciler::logTenant);
        CompletableFuture<Optional<TenantCredential>> match = new CompletableFuture<>();
        CompletableFuture<Optional<TenantCredential>> allStreams = Futures.collectResults(
                        snapshot.listHomeStreams().stream()
                                .map(streamIndex -> log.refreshStream(streamIndex)
                                        .thenApply(current -> current.findCredential(tokenHash))
                                        .thenApply(credential -> credential.isPresent() && match.complete(credential)))
                                .toList())
                .thenApply(_ -> match.getNow(Optional.empty()));
        Optional<TenantCredential> result = Futures.awaitResult(
                match.applyToEither(allStreams, credential -> credential), "read the tenant catalogs");
        if (result.isEmpty()) {
            log.mismatches.checkUnknownToken(snapshot, tokenHash);
        }
        return result;
    }

    private static Optional<String> findUnloggedTenant(CatalogSnapshot snapshot, ByteString tokenHash) {
        return snapshot.getMessage().getTenantsList().stream()
                .filter(tenant -> tenant.getTokenHash().equals(tokenHash))
                .map(tenant -> tenant.getPolicy().getTenantName())
                .findAny();
    }

    /** Throws UNAUTHENTICATED if this node has seen the revocation of {@code credential}. Does not block. */
    public void checkToken(TenantCredential credential) {
        credential.checkToken(catalog.getSnapshot());
    }

    /** Throws UNAUTHENTICATED if {@code credential} was revoked before this call. For a call that neither reads rows nor commits. */
    public void confirmToken(TenantCredential credential) {
        credential.checkToken(log.readTenant(credential.tenantName()));
    }

    /** Does nothing if the tenant exists with {@code tokenHash}. */
    public void createTenant(TenantUpdate update, ByteString tokenHash) {
        String tenantName = Names.checkName("tenant", update.getTenantName());
        try {
            addTenant(tenantName, update, tokenHash);
        } catch (MergepoolException error) {
            // The hash of a logged tenant is only in its stream, of which this node's replica may be outdated.
            if (error.getCode() != ErrorCode.ALREADY_EXISTS || !hasCurrentToken(tenantName, tokenHash)) {
                throw error;
            }
        }
        reconciler.logTenant(tenantName);
        peers.publishStream(catalog.getSnapshot().getHomeStream(tenantName));
    }

    private boolean hasCurrentToken(String tenantName, ByteString tokenHash) {
        return catalog.getSnapshot()
                        .findTenant(tenantName)
                        .filter(tenant -> !tenant.getIsDeleting())
                        .isPresent()
                && hasToken(log.readTenant(tenantName), tenantName, tokenHash);
    }

    private void addTenant(String tenantName, TenantUpdate update, ByteString tokenHash) {
        peers.publishUpdate((current, builder) -> {
            TenantPolicy policy = applyUpdate(
                    TenantPolicy.newBuilder()
                            .setTenantName(tenantName)
                            .setWeight(1)
                            .setVersion(builder.getMaxDeletedPolicyVersion())
                            .build(),
                    update);
            if (hasToken(current, tenantName, tokenHash)) {
                return;
            }
            current.findTenant(tenantName).ifPresent(tenant -> {
                throw new MergepoolException(
                        ErrorCode.ALREADY_EXISTS,
                        tenant.getIsDeleting()
                                ? describeDeletion(tenantName)
                                : "Tenant " + tenantName + " already exists");
            });
            if (update.hasCatalogVersion() && SafetyRule.TENANT_CREATION_CHECKS_REMOVALS.isEnforced()) {
                TenantRemovals.checkNotRemovedSince(current.getMessage(), tenantName, update.getCatalogVersion());
            }
            builder.addTenants(CatalogTenant.newBuilder()
                    .setPolicy(policy)
                    .setFirstPolicyVersion(policy.getVersion())
                    .setTenantId(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE))
                    .setChangeVersion(builder.getVersion() + 1)
                    .setTokenHash(tokenHash));
            HomeStreams.assignHomeStreams(builder);
        });
    }

    public TenantPolicy updateTenant(TenantUpdate update) {
        AtomicReference<TenantPolicy> policy = new AtomicReference<>(TenantPolicy.getDefaultInstance());
        peers.publishUpdate((_, builder) -> {
            CatalogTenant.Builder tenant = startChange(
                    builder,
                    update.getTenantName(),
                    update.hasCatalogVersion() ? update.getCatalogVersion() : Long.MAX_VALUE);
            policy.set(tenant.setPolicy(applyUpdate(tenant.getPolicy(), update)).getPolicy());
        });
        return Objects.requireNonNull(policy.get());
    }

    /** The log refuses the old token at once. A node that cannot be reached refuses it after its next catalog poll. */
    public void rotateToken(TenantReference reference, ByteString tokenHash) {
        String tenantName = reference.getTenantName();
        var _ = catalog.readSnapshot();
        reconciler.logTenant(tenantName);
        CatalogSnapshot snapshot = log.readTenant(tenantName);
        if (!hasToken(snapshot, tenantName, tokenHash)) {
            // This fences an attempt that arrives late, and max_token_version one that pauses after it.
            peers.publishUpdate((_, builder) -> startChange(
                    builder,
                    tenantName,
                    reference.hasCatalogVersion() ? reference.getCatalogVersion() : Long.MAX_VALUE));
            TenantCatalog logged =
                    snapshot.findTenantCatalog(tenantName).orElseThrow(() -> createNotFoundError(tenantName));
            log.commitEdit(
                    snapshot.findTenant(tenantName).orElseThrow(),
                    CatalogEdit.newBuilder()
                            .setSetToken(CatalogEdit.SetToken.newBuilder()
                                    .setTokenHash(tokenHash)
                                    .setMaxTokenVersion(logged.getTokenVersion())));
        }
        peers.publishStream(snapshot.getHomeStream(tenantName));
    }

    /** Throws INVALID_ARGUMENT if {@code tokenHash} is malformed or another tenant's. */
    private static boolean hasToken(CatalogSnapshot snapshot, String tenantName, ByteString tokenHash) {
        Optional<String> ownerName = snapshot.findCredential(tokenHash)
                .map(TenantCredential::tenantName)
                .or(() -> findUnloggedTenant(snapshot, tokenHash));
        if (tokenHash.size() != TOKEN_HASH_BYTES
                || !ownerName.orElse(tenantName).equals(tenantName)) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Expected a token_hash of %d bytes that no other tenant has: size=%d"
                            .formatted(TOKEN_HASH_BYTES, tokenHash.size()));
        }
        return ownerName.isPresent();
    }

    /**
     * Revokes a tenant's token and starts to drop its tables. Returns the tenant's id for
     * {@link #finishDeletion}, or nothing if the name is free or belongs to a tenant that was created later.
     */
    public OptionalLong startDeletion(TenantDeletion deletion) {
        String tenantName = deletion.getTenantName();
        Optional<CatalogTenant> deletedTenant = peers.publishUpdate((_, builder) -> findTenant(builder, tenantName)
                        .filter(tenant -> tenant.getFirstPolicyVersion() <= deletion.getPolicyVersion())
                        .ifPresent(tenant -> {
                            builder.setMaxDeletedPolicyVersion(
                                    Math.max(builder.getMaxDeletedPolicyVersion(), deletion.getPolicyVersion()));
                            tenant.setIsDeleting(true).clearTokenHash();
                            builder.getTablesBuilderList().stream()
                                    .filter(table -> table.getTenantName().equals(tenantName))
                                    .forEach(table -> table.setIsDropping(true));
                        }))
                .findTenant(tenantName)
                .filter(CatalogTenant::getIsDeleting);
        deletedTenant.ifPresent(this::logDeletion);
        return deletedTenant.stream().mapToLong(CatalogTenant::getTenantId).findAny();
    }

    /** No record of the tenant commits after this. A damaged stream logs nothing, so it needs no such edit. */
    private void logDeletion(CatalogTenant tenant) {
        try {
            // Unlike a commit, a read fails at once if the stream cannot be recovered.
            var _ = log.readTenant(tenant.getPolicy().getTenantName());
            log.commitEdit(
                    tenant, CatalogEdit.newBuilder().setDeleteTenant(CatalogEdit.DeleteTenant.getDefaultInstance()));
        } catch (MergepoolException error) {
            if (error.getCode() != ErrorCode.CORRUPT_DATA) {
                throw error;
            }
        }
    }

    /** Frees the tenant's name. */
    public void finishDeletion(String tenantName, long tenantId) {
        peers.publishUpdate((_, builder) -> findTenant(builder, tenantName)
                .filter(tenant -> tenant.getTenantId() == tenantId)
                .ifPresent(tenant -> {
                    builder.removeTenants(builder.getTenantsList().indexOf(tenant.build()));
                    TenantRemovals.addRemoval(builder, tenantName);
                }));
    }

    public TenantList listTenants() {
        GroupCatalog current = catalog.readSnapshot().getMessage();
        return TenantList.newBuilder()
                .addAllTenants(Lists.transform(current.getTenantsList(), CatalogTenant::getPolicy))
                .setCatalogVersion(current.getVersion())
                .build();
    }

    private static TenantPolicy applyUpdate(TenantPolicy policy, TenantUpdate update) {
        // A tenant can exist in several groups. The time makes the latest change in any of them apply in the pool.
        TenantPolicy.Builder builder =
                policy.toBuilder().setVersion(Math.max(policy.getVersion() + 1, System.currentTimeMillis()));
        if (update.hasWeight()) {
            if (!(update.getWeight() >= MIN_WEIGHT && update.getWeight() <= MAX_WEIGHT)) {
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Expected %s <= weight <= %.0f: weight=%s"
                                .formatted(MIN_WEIGHT, MAX_WEIGHT, update.getWeight()));
            }
            builder.setWeight(update.getWeight());
        }
        if (update.hasMaxSlotCount()) {
            builder.setMaxSlotCount(checkLimit("max_slot_count", update.getMaxSlotCount()));
        }
        if (update.hasMaxQueuedJobCount()) {
            builder.setMaxQueuedJobCount(checkLimit("max_queued_job_count", update.getMaxQueuedJobCount()));
        }
        if (update.hasIsCompactionPaused()) {
            builder.setIsCompactionPaused(update.getIsCompactionPaused());
        }
        return builder.build();
    }

    private static int checkLimit(String name, int limit) {
        if (limit < 0) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT, "Expected a limit of 0 or more: %s=%d".formatted(name, limit));
        }
        return limit;
    }

    private static Optional<CatalogTenant.Builder> findTenant(GroupCatalog.Builder catalog, String tenantName) {
        return catalog.getTenantsBuilderList().stream()
                .filter(tenant -> tenant.getPolicy().getTenantName().equals(tenantName))
                .findFirst();
    }

    /** Returns the entry to change. Throws FENCED if it was changed after {@code catalogVersion}. */
    private static CatalogTenant.Builder startChange(
            GroupCatalog.Builder catalog, String tenantName, long catalogVersion) {
        CatalogTenant.Builder tenant =
                findTenant(catalog, tenantName).orElseThrow(() -> createNotFoundError(tenantName));
        if (tenant.getIsDeleting()) {
            throw new MergepoolException(ErrorCode.NOT_FOUND, describeDeletion(tenantName));
        }
        if (tenant.getChangeVersion() > catalogVersion) {
            throw new MergepoolException(
                    ErrorCode.FENCED,
                    "Tenant %s was changed after catalog_version=%d".formatted(tenantName, catalogVersion));
        }
        return tenant.setChangeVersion(catalog.getVersion() + 1);
    }

    private static String describeDeletion(String tenantName) {
        return "The deletion of tenant %s is unfinished; `mergepool tenant delete %s` completes it"
                .formatted(tenantName, tenantName);
    }

    private static MergepoolException createNotFoundError(String tenantName) {
        return new MergepoolException(ErrorCode.NOT_FOUND, "Tenant " + tenantName + " does not exist");
    }
}
