package io.mergepool.cli;

import io.mergepool.client.MergepoolClient;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.protocol.AdminServiceGrpc;
import io.mergepool.protocol.FileKind;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.ManifestSummary;
import io.mergepool.protocol.VerificationResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "table", description = "Shows and verifies a table's manifests and files.")
final class TableCommand {
    @Spec
    private CommandSpec spec;

    static final class ManifestOptions {
        @Mixin
        private TableOptions table;

        @Mixin
        private ConnectionOptions connection;

        @Option(names = "--shard", paramLabel = "INDEX", description = "One shard. Default: all.")
        private @Nullable Integer shardIndex;

        List<ManifestSummary> fetchManifests() throws IOException {
            List<ManifestSummary> manifests = connection
                    .callNodes(AdminServiceGrpc.getGetManifestsMethod(), table.getReference())
                    .getManifestsList();
            if (shardIndex == null) {
                return manifests;
            }
            int index = shardIndex;
            return List.of(manifests.stream()
                    .filter(manifest -> manifest.getShardIndex() == index)
                    .findFirst()
                    .orElseThrow(() -> new MergepoolException(
                            ErrorCode.NOT_FOUND,
                            "Expected 0 <= --shard < %d: --shard=%d".formatted(manifests.size(), index))));
        }
    }

    @Command(name = "manifest", description = "Shows each shard's owner, epoch, version and totals.")
    void showManifests(@Mixin ManifestOptions options, @Mixin FormatOption format) throws IOException {
        format.printRows(
                List.of(
                        "shard",
                        "owner",
                        "epoch",
                        "version",
                        "flushed_sequence",
                        "delta_files",
                        "base_files",
                        "rows",
                        "bytes"),
                options.fetchManifests(),
                manifest -> List.of(
                        manifest.getShardIndex(),
                        manifest.getOwnerName(),
                        manifest.getEpoch(),
                        manifest.getVersion(),
                        manifest.getFlushedSequence(),
                        countFiles(manifest, FileKind.DELTA),
                        countFiles(manifest, FileKind.BASE),
                        manifest.getFilesList().stream()
                                .mapToLong(FileMetadata::getRowCount)
                                .sum(),
                        manifest.getFilesList().stream()
                                .mapToLong(FileMetadata::getSizeBytes)
                                .sum()));
    }

    @Command(name = "files", description = "Lists the live files in the manifests.")
    void listFiles(@Mixin ManifestOptions options, @Mixin FormatOption format) throws IOException {
        format.printRows(
                List.of(
                        "shard",
                        "kind",
                        "rows",
                        "tombstones",
                        "bytes",
                        "min_sequence",
                        "max_sequence",
                        "crc32c",
                        "object_key"),
                options.fetchManifests().stream()
                        .flatMap(manifest ->
                                manifest.getFilesList().stream().map(file -> Map.entry(manifest.getShardIndex(), file)))
                        .toList(),
                entry -> describeFile(entry.getKey(), entry.getValue()));
    }

    @Command(
            name = "verify",
            description = "Checks every live file, and recomputes row visibility and the key indexes.")
    void verifyTable(@Mixin TableOptions table, @Mixin ConnectionOptions connection) throws IOException {
        VerificationResult result;
        try (MergepoolClient client = connection.connectAsAdmin()) {
            result = client.verifyTable(table.getReference());
        }
        PrintWriter output = spec.commandLine().getOut();
        result.getProblemsList().forEach(output::println);
        if (result.getProblemsCount() > 0) {
            throw new MergepoolException(
                    ErrorCode.CORRUPT_DATA,
                    "Found %d problems in %d files".formatted(result.getProblemsCount(), result.getFileCount()));
        }
        output.printf("Verified %d files, %d bytes%n", result.getFileCount(), result.getSizeBytes());
    }

    private static long countFiles(ManifestSummary manifest, FileKind kind) {
        return manifest.getFilesList().stream()
                .filter(file -> file.getKind() == kind)
                .count();
    }

    private static List<?> describeFile(int shardIndex, FileMetadata file) {
        return List.of(
                shardIndex,
                file.getKind().name().toLowerCase(Locale.ROOT),
                file.getRowCount(),
                file.getTombstoneCount(),
                file.getSizeBytes(),
                file.getMinSequence(),
                file.getMaxSequence(),
                "%08x".formatted(file.getChecksum()),
                file.getName());
    }
}
