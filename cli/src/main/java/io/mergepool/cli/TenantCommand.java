package io.mergepool.cli;

import io.mergepool.client.MergepoolClient;
import io.mergepool.client.TenantChanges;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TenantBacklogSummary;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.Empty;
import io.mergepool.protocol.NodeStatus;
import io.mergepool.protocol.TenantDeletion;
import io.mergepool.protocol.TenantPolicy;
import io.mergepool.protocol.TenantUpdate;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "tenant", description = "Manages tenants, their tokens and their share of the pool.")
final class TenantCommand {
    @Spec
    private CommandSpec spec;

    static final class TenantArguments {
        @Parameters(paramLabel = "NAME", description = "The tenant.")
        private String tenantName;

        @Mixin
        private ConnectionOptions connection;

        <T> T changeTenant(Function<TenantChanges, T> change) throws IOException {
            try (MergepoolClient admin = connection.connectAsAdmin()) {
                return change.apply(new TenantChanges(admin));
            }
        }

        TenantUpdate.Builder createUpdate() {
            return TenantUpdate.newBuilder().setTenantName(tenantName);
        }
    }

    static final class PolicyOptions {
        @Option(names = "--weight", paramLabel = "WEIGHT", description = "Relative share of the pool. Default: 1.")
        private @Nullable Double weight;

        @Option(names = "--max-slots", paramLabel = "COUNT", description = "Concurrent merges; 0 for no limit.")
        private @Nullable Integer maxSlotCount;

        @Option(
                names = "--max-queued-jobs",
                paramLabel = "COUNT",
                description = "Queued merges; 0 for the scheduler's default.")
        private @Nullable Integer maxQueuedJobCount;

        TenantUpdate applyTo(TenantUpdate.Builder update) {
            if (weight != null) {
                update.setWeight(weight);
            }
            if (maxSlotCount != null) {
                update.setMaxSlotCount(maxSlotCount);
            }
            if (maxQueuedJobCount != null) {
                update.setMaxQueuedJobCount(maxQueuedJobCount);
            }
            return update.build();
        }
    }

    @Command(name = "create", description = "Creates a tenant and prints its bearer token.")
    void createTenant(@Mixin TenantArguments tenant, @Mixin PolicyOptions policy) throws IOException {
        publishToken(
                tenant, tenant.changeTenant(changes -> changes.createTenant(policy.applyTo(tenant.createUpdate()))));
    }

    @Command(name = "rotate-token", description = "Replaces a tenant's token and prints the new one.")
    void rotateToken(@Mixin TenantArguments tenant) throws IOException {
        publishToken(tenant, tenant.changeTenant(changes -> changes.rotateToken(tenant.tenantName)));
    }

    @Command(name = "update", description = "Changes a tenant's weight or limits, without a restart.")
    void updateTenant(@Mixin TenantArguments tenant, @Mixin PolicyOptions policy, @Mixin FormatOption format)
            throws IOException {
        applyUpdate(tenant, policy.applyTo(tenant.createUpdate()), format);
    }

    @Command(
            name = "pause-compaction",
            description = "Stops starting a tenant's merges. Its backlog then grows to the bound.")
    void pauseCompaction(@Mixin TenantArguments tenant, @Mixin FormatOption format) throws IOException {
        applyUpdate(tenant, tenant.createUpdate().setIsCompactionPaused(true).build(), format);
    }

    @Command(name = "resume-compaction", description = "Ends a pause.")
    void resumeCompaction(@Mixin TenantArguments tenant, @Mixin FormatOption format) throws IOException {
        applyUpdate(tenant, tenant.createUpdate().setIsCompactionPaused(false).build(), format);
    }

    @Command(
            name = "delete",
            description = "Deletes a tenant and all its tables from a node group. This cannot be undone.")
    void deleteTenant(@Mixin TenantArguments tenant) throws IOException {
        TenantPolicy policy = tenant
                .connection
                .callNodes(AdminServiceGrpc.getListTenantsMethod(), Empty.getDefaultInstance())
                .getTenantsList()
                .stream()
                .filter(candidate -> candidate.getTenantName().equals(tenant.tenantName))
                .findAny()
                .orElseThrow(() ->
                        new MergepoolException(ErrorCode.NOT_FOUND, "Tenant " + tenant.tenantName + " does not exist"));
        tenant.connection.callNodes(
                AdminServiceGrpc.getDeleteTenantMethod(),
                TenantDeletion.newBuilder()
                        .setTenantName(tenant.tenantName)
                        .setPolicyVersion(policy.getVersion())
                        .build());
        tenant.connection.deleteTenantToken(tenant.tenantName);
        spec.commandLine().getOut().println("Deleted tenant " + tenant.tenantName);
    }

    @Command(name = "list", description = "Lists the tenants of a node group.")
    void listTenants(@Mixin ConnectionOptions connection, @Mixin FormatOption format) throws IOException {
        printPolicies(
                format,
                connection
                        .callNodes(AdminServiceGrpc.getListTenantsMethod(), Empty.getDefaultInstance())
                        .getTenantsList());
    }

    @Command(
            name = "backlog",
            description = "Shows each tenant's backlog in a node group, and why it is not merged yet.")
    void listBacklogs(@Mixin ConnectionOptions connection, @Mixin FormatOption format) throws IOException {
        List<String> pausedNames = connection
                .callNodes(AdminServiceGrpc.getListTenantsMethod(), Empty.getDefaultInstance())
                .getTenantsList()
                .stream()
                .filter(TenantPolicy::getIsCompactionPaused)
                .map(TenantPolicy::getTenantName)
                .toList();
        List<NodeStatus> nodes = connection
                .callNodes(AdminServiceGrpc.getGetGroupStatusMethod(), Empty.getDefaultInstance())
                .getNodesList();
        format.printRows(
                List.of("tenant", "backlog_rows", "backlog_bytes", "backlog_files", "refusing_nodes", "cause"),
                TenantBacklogSummary.summarizeNodes(nodes, (tenantName, _) -> pausedNames.contains(tenantName)),
                backlog -> List.of(
                        backlog.tenantName(),
                        backlog.rowCount(),
                        backlog.bytes(),
                        backlog.fileCount(),
                        backlog.refusingNodeCount(),
                        backlog.describeCause()));
    }

    private void publishToken(TenantArguments tenant, String token) throws IOException {
        spec.commandLine().getOut().println(token);
        tenant.connection.saveTenantToken(tenant.tenantName, token);
    }

    private static void applyUpdate(TenantArguments tenant, TenantUpdate update, FormatOption format)
            throws IOException {
        printPolicies(format, List.of(tenant.<TenantPolicy>changeTenant(changes -> changes.updateTenant(update))));
    }

    private static void printPolicies(FormatOption format, List<TenantPolicy> policies) throws IOException {
        format.printRows(
                List.of("tenant", "weight", "max_slots", "max_queued_jobs", "is_compaction_paused"),
                policies,
                policy -> List.of(
                        policy.getTenantName(),
                        policy.getWeight(),
                        policy.getMaxSlotCount(),
                        policy.getMaxQueuedJobCount(),
                        policy.getIsCompactionPaused()));
    }
}
