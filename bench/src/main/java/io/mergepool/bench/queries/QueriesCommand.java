package io.mergepool.bench.queries;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergepool.bench.ReportOptions;
import io.mergepool.bench.clickhouse.EmbeddedClickHouse;
import io.mergepool.bench.run.BenchCluster;
import io.mergepool.bench.run.CpuSets;
import io.mergepool.client.MergepoolClient;
import io.mergepool.cluster.ClusterConfiguration;
import io.mergepool.cluster.Role;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.TlsSettings;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.TableReference;
import io.mergepool.protocol.TenantReference;
import io.mergepool.protocol.TenantToken;
import io.mergepool.protocol.TenantUpdate;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench queries}. */
@Command(
        name = "queries",
        description =
                "Times TPC-H and dashboard queries alternately with DuckDB on the same CPUs, and checks each answer.",
        mixinStandardHelpOptions = true)
public final class QueriesCommand implements Callable<Integer> {
    private static final double MAX_MEAN_TIME_RATIO = 1.5;
    private static final double MAX_TIME_RATIO = 5;
    private static final double MAX_INTERFERENCE_RATIO = 2;
    private static final double MIN_SALE_SPEEDUP = 2;
    private static final String TENANT_NAME = "bench-queries";

    @Mixin
    private ReportOptions reportOptions;

    @Option(
            names = "--scale",
            description = "TPC-H scale factor: lineitem has 6M rows at 1. Default: ${DEFAULT-VALUE}.")
    private BigDecimal scale = BigDecimal.ONE;

    @Option(
            names = "--cores",
            paramLabel = "N",
            description = "CPUs of DuckDB, and of all local storage nodes. Default: up to 4.")
    private int coreCount = Math.min(4, Runtime.getRuntime().availableProcessors());

    @Option(
            names = "--storage-nodes",
            paramLabel = "N",
            description = "Local storage nodes. Default: ${DEFAULT-VALUE}.")
    private int storageNodeCount = 1;

    @Option(names = "--rounds", paramLabel = "N", description = "Timed runs of each query. Default: ${DEFAULT-VALUE}.")
    private int roundCount = 5;

    @Option(
            names = "--warm-up-rounds",
            paramLabel = "N",
            description = "Untimed runs before them. Default: ${DEFAULT-VALUE}.")
    private int warmUpRoundCount = 3;

    @Option(names = "--query", paramLabel = "REGEX", description = "Only the queries whose name matches.")
    private Pattern namePattern = Pattern.compile(".*");

    @Option(
            names = "--interference-seconds",
            paramLabel = "N",
            description =
                    "Also time another tenant's lookups and writes beside 8 running queries, in 6 windows of this length.")
    private int interferenceSeconds;

    @Option(
            names = "--chdb-library",
            paramLabel = "FILE",
            description =
                    "Also time ClickHouse with FINAL while both systems take changes. For libchdb.so, see peers/README.md.")
    private @Nullable Path chdbLibraryFile;

    @Option(
            names = "--changes-per-second",
            paramLabel = "N",
            description = "With --chdb-library: upserted and deleted rows. Default: ${DEFAULT-VALUE}.")
    private int changesPerSecond = 40_000;

    @Option(
            names = "--node",
            paramLabel = "HOST:PORT",
            split = ",",
            description =
                    "Use these storage nodes, with the admin token in $$MERGEPOOL_TOKEN, instead of a local cluster.")
    private List<String> nodeAddresses = new ArrayList<>();

    @Option(names = "--skip-load", description = "With --node: the tables exist from an earlier run at this scale.")
    private boolean skipsLoad;

    @Option(
            names = "--work-directory",
            paramLabel = "DIRECTORY",
            description = "For temporary data. Default: the system's.")
    private Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    /** @param meanTimeRatio the geometric mean of the queries' ratios */
    record Report(
            boolean passed,
            double meanTimeRatio,
            double worstTimeRatio,
            double totalTimeRatio,
            int failedQueryCount,
            double geometricMeanMs,
            double scale,
            int coreCount,
            InterferenceTrial.@Nullable Result interference,
            SaleTrial.@Nullable Result sale,
            List<String> failures,
            List<QueryComparison.Result> queries) {}

    @Override
    public Integer call() throws Exception {
        List<QueryTemplate> templates = QueryTemplate.readTemplates("tpch.sql", "dashboard.sql").stream()
                .filter(template -> namePattern.matcher(template.name()).matches())
                .toList();
        if (scale.signum() <= 0 || coreCount < 1 || roundCount < 1 || templates.isEmpty()) {
            throw new IllegalArgumentException(
                    "Expected positive numbers and a matching query: --scale=%s, --cores=%d, --rounds=%d, --query=%s"
                            .formatted(scale, coreCount, roundCount, namePattern));
        }
        Path directory = Files.createTempDirectory(Files.createDirectories(workDirectory), "mergepool-queries-");
        List<Integer> allowedCpus = CpuSets.listAllowedCpus();
        List<Integer> cpus = allowedCpus.stream().limit(coreCount).toList();
        try (BenchCluster cluster = openCluster(cpus, directory);
                DuckDb duckDb = new DuckDb(directory.resolve("tables.duckdb"), coreCount);
                MergepoolClient client = connectTenant(cluster, TENANT_NAME)) {
            Map<String, String> keyColumnsByTable = loadTables(duckDb, client);
            if (!cpus.isEmpty()) {
                CpuSets.setAffinity(ProcessHandle.current(), cpus);
            }
            List<QueryComparison> comparisons =
                    templates.stream().map(QueryComparison::new).toList();
            for (int round = 0; round < warmUpRoundCount + roundCount; round++) {
                System.err.printf("Round %d of %d%n", round + 1, warmUpRoundCount + roundCount);
                for (QueryComparison comparison : comparisons) {
                    comparison.runQuery(client, duckDb, round, scale, round >= warmUpRoundCount);
                }
            }
            SaleTrial.Result sale = chdbLibraryFile == null
                    ? null
                    : measureSale(duckDb, client, templates, keyColumnsByTable, chdbLibraryFile, directory);
            if (allowedCpus.size() > cpus.size()) {
                // The neighbor's client should not wait for the CPUs that the queries fill.
                CpuSets.setAffinity(ProcessHandle.current(), allowedCpus.subList(cpus.size(), allowedCpus.size()));
            }
            return reportOptions.publishReport(createReport(
                    comparisons.stream().map(QueryComparison::getResult).toList(),
                    interferenceSeconds > 0 ? measureInterference(cluster, client, templates) : null,
                    sale));
        } finally {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private BenchCluster openCluster(List<Integer> cpus, Path directory) throws IOException, InterruptedException {
        if (!nodeAddresses.isEmpty()) {
            return BenchCluster.connectRemote(
                    nodeAddresses,
                    List.of(),
                    List.of(),
                    Objects.requireNonNullElse(System.getenv("MERGEPOOL_TOKEN"), ""),
                    TlsSettings.DISABLED);
        }
        // Above scale 1, a node has the default heap of a machine with 4 GiB for each of its cores.
        String[] heapOptions = scale.doubleValue() <= 1
                ? new String[0]
                : new String[] {"-Xmx%dm".formatted(2048 * coreCount / storageNodeCount)};
        ClusterConfiguration.Builder configuration = ClusterConfiguration.createBuilder()
                .setStorageNodeCount(storageNodeCount)
                .setSchedulerCount(1)
                .setBlobServerCount(1)
                .setMaxExecutorCount(1)
                .updateRole(Role.STORAGE_NODE, settings -> settings.addJvmOptions(heapOptions));
        // ClickHouse writes and merges on the CPUs of its queries, so in that comparison every role does.
        for (Role role : chdbLibraryFile == null ? List.of(Role.STORAGE_NODE) : List.of(Role.values())) {
            configuration.updateRole(role, settings -> settings.withCpuIndexes(cpus));
        }
        BenchCluster cluster = BenchCluster.configureLocal(configuration.build(), Optional.empty(), directory, false);
        cluster.findLocalCluster().orElseThrow().start();
        return cluster;
    }

    private MergepoolClient connectTenant(BenchCluster cluster, String tenantName) {
        MergepoolClient admin = cluster.getAdminClient();
        TenantToken token;
        try {
            token = admin.callAdmin(
                    AdminServiceGrpc.getCreateTenantMethod(),
                    TenantUpdate.newBuilder().setTenantName(tenantName).build());
        } catch (MergepoolException error) {
            if (!skipsLoad || error.getCode() != ErrorCode.ALREADY_EXISTS) {
                throw error;
            }
            token = admin.callAdmin(
                    AdminServiceGrpc.getRotateTokenMethod(),
                    TenantReference.newBuilder().setTenantName(tenantName).build());
        }
        return MergepoolClient.connect(cluster.listNodeAddresses(), token.getToken(), TlsSettings.DISABLED)
                .withRetryTimeout(Duration.ofMinutes(2));
    }

    /** Returns the primary key of each table. */
    private Map<String, String> loadTables(DuckDb duckDb, MergepoolClient client)
            throws IOException, SQLException, InterruptedException {
        System.err.println("Generating the tables");
        Map<String, String> definitions = duckDb.generateTables(scale);
        for (Map.Entry<String, String> table : definitions.entrySet()) {
            if (!skipsLoad) {
                System.err.println("Loading " + table.getKey());
                client.execute(table.getValue());
                new TableCopier(duckDb, client, table.getKey()).copyRows();
                client.compactTable(
                        TableReference.newBuilder()
                                .setTenantName(TENANT_NAME)
                                .setTableName(table.getKey())
                                .build(),
                        true,
                        _ -> {});
            }
        }
        return Maps.transformValues(definitions, sql -> sql.replaceFirst("(?s).*PRIMARY KEY \\(([^)]*)\\).*", "$1"));
    }

    private SaleTrial.Result measureSale(
            DuckDb duckDb,
            MergepoolClient client,
            List<QueryTemplate> templates,
            Map<String, String> keyColumnsByTable,
            Path libraryFile,
            Path directory)
            throws IOException, SQLException, InterruptedException {
        System.err.println("Loading ClickHouse");
        List<SaleChanges> changes = SaleChanges.generateChanges(duckDb, client, keyColumnsByTable, changesPerSecond);
        try (EmbeddedClickHouse clickHouse = new EmbeddedClickHouse(
                libraryFile, directory.resolve("clickhouse"), coreCount, client.getAllocator())) {
            SaleTrial trial = new SaleTrial(duckDb, client, clickHouse, changes, templates, scale);
            for (Map.Entry<String, String> table : keyColumnsByTable.entrySet()) {
                trial.loadClickHouse(table.getKey(), table.getValue(), directory);
            }
            return trial.runTrial(warmUpRoundCount, roundCount);
        } finally {
            changes.forEach(SaleChanges::close);
        }
    }

    private InterferenceTrial.Result measureInterference(
            BenchCluster cluster, MergepoolClient client, List<QueryTemplate> templates) throws InterruptedException {
        try (MergepoolClient neighbor = connectTenant(cluster, TENANT_NAME + "-neighbor")) {
            return new InterferenceTrial(
                            neighbor,
                            index -> client.queryRows(
                                    templates.get(index % templates.size()).formatQuery(index, scale)))
                    .runTrial(Duration.ofSeconds(interferenceSeconds));
        }
    }

    private Report createReport(
            List<QueryComparison.Result> results,
            InterferenceTrial.@Nullable Result interference,
            SaleTrial.@Nullable Result sale) {
        results.forEach(result -> System.err.printf(
                "%-32s %9.1f ms, DuckDB %9.1f ms, ratio %5.2f%n",
                result.name(), result.mergepoolMs(), result.duckdbMs(), result.timeRatio()));
        List<String> failures = results.stream()
                .filter(result -> result.failure() != null)
                .map(result -> result.name() + ": " + result.failure())
                .collect(Collectors.toCollection(ArrayList::new));
        List<QueryComparison.Result> timed =
                results.stream().filter(result -> result.failure() == null).toList();
        double meanRatio = computeGeometricMean(timed, QueryComparison.Result::timeRatio);
        double worstRatio = timed.stream()
                .mapToDouble(QueryComparison.Result::timeRatio)
                .max()
                .orElse(0);
        double totalRatio = timed.isEmpty()
                ? 0
                : timed.stream()
                                .mapToDouble(QueryComparison.Result::mergepoolMs)
                                .sum()
                        / timed.stream()
                                .mapToDouble(QueryComparison.Result::duckdbMs)
                                .sum();
        if (meanRatio > MAX_MEAN_TIME_RATIO || worstRatio > MAX_TIME_RATIO) {
            failures.add("The mean time ratio is %.2f and the worst %.2f; the limits are %.1f and %.1f"
                    .formatted(meanRatio, worstRatio, MAX_MEAN_TIME_RATIO, MAX_TIME_RATIO));
        }
        if (interference != null) {
            interference.idleP99Ms().forEach((requestClass, idleMillis) -> {
                double ratio = requireNonNull(interference.loadedP99Ms().get(requestClass)) / idleMillis;
                if (ratio > MAX_INTERFERENCE_RATIO) {
                    failures.add("The neighbor's %s p99 is %.2f times its idle value; the limit is %.1f"
                            .formatted(requestClass, ratio, MAX_INTERFERENCE_RATIO));
                }
            });
        }
        if (sale != null) {
            sale.mergepoolFailures().forEach((name, failure) -> failures.add(name + " in the sale: " + failure));
            if (sale.meanSpeedup() < MIN_SALE_SPEEDUP) {
                failures.add("The mean speedup over ClickHouse is %.2f; the minimum is %.1f"
                        .formatted(sale.meanSpeedup(), MIN_SALE_SPEEDUP));
            }
        }
        return new Report(
                failures.isEmpty(),
                meanRatio,
                worstRatio,
                totalRatio,
                results.size() - timed.size(),
                computeGeometricMean(timed, QueryComparison.Result::mergepoolMs),
                scale.doubleValue(),
                coreCount,
                interference,
                sale,
                failures,
                results);
    }

    private static double computeGeometricMean(
            List<QueryComparison.Result> results, ToDoubleFunction<QueryComparison.Result> getValue) {
        return Math.exp(
                results.stream().mapToDouble(getValue).map(Math::log).average().orElse(Double.NEGATIVE_INFINITY));
    }
}
