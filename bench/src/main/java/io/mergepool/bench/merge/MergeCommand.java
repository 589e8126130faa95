package io.mergepool.bench.merge;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sun.management.OperatingSystemMXBean;
import io.mergepool.bench.ReportOptions;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.MergepoolException;
import io.mergepool.executor.SampleMerges;
import io.mergepool.merge.Merger;
import io.mergepool.protocol.Checkpoint;
import io.mergepool.protocol.FileMetadata;
import io.mergepool.protocol.MergeSpecification;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Times the executor's merge on a case of peers/. */
@Command(
        name = "merge",
        description = "Measures input rows per CPU-second of one merge, on a case from peers/.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
public final class MergeCommand implements Callable<Integer> {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final double NANOS_PER_MILLI = 1e6;
    private static final double MAX_COMPILER_FRACTION = 0.03;

    /**
     * @param busyFraction the merging thread's CPU time over the elapsed time
     * @param processBusyFraction the CPU time of all threads, those of store requests included, over the elapsed time
     * @param compilerFraction the JIT compiler's time over the elapsed time
     */
    record Run(
            long rowsPerCpuSecond,
            double elapsedSeconds,
            double busyFraction,
            double processBusyFraction,
            double compilerFraction,
            long readCount) {}

    /** The rate and the busy fractions are those of the median of the timed runs. */
    record Report(
            boolean passed,
            List<String> failures,
            String caseName,
            long rowsPerCpuSecond,
            List<Long> rowsPerCpuSecondRange,
            double busyFraction,
            double processBusyFraction,
            long inputRowCount,
            long inputBytes,
            long outputRowCount,
            long outputBytes,
            List<Run> warmupRuns,
            List<Run> timedRuns) {}

    @Parameters(paramLabel = "CASE_DIRECTORY", description = "Output of peers/generate_merge_input.py.")
    private Path caseDirectory;

    @Option(
            names = "--output-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Receives the base files. Must not hold Parquet files yet.")
    private Path outputDirectory;

    @Option(
            names = "--max-warmups",
            description = "Limits the runs before the timed ones. They end sooner once the JIT compiler is idle.")
    private int maxWarmupCount = 15;

    @Option(names = "--repetitions", description = "Timed runs.")
    private int repetitionCount = 5;

    @Option(names = "--delta-block-rows", description = "Rows in each block of the converted delta files.")
    private int deltaBlockRowCount = 16_384;

    @Option(names = "--store-latency-ms", description = "Simulated latency of every read and write.")
    private int storeLatencyMillis = 0;

    @Option(
            names = "--converted-directory",
            paramLabel = "DIRECTORY",
            description = "Keeps the converted inputs here, or reuses those that an earlier run on this case kept.")
    private @Nullable Path convertedDirectory;

    @Mixin
    private ReportOptions reportOptions;

    private Checkpoint result = Checkpoint.getDefaultInstance();

    @Override
    public Integer call() throws IOException {
        checkAtLeast("--max-warmups", maxWarmupCount, 0);
        checkAtLeast("--repetitions", repetitionCount, 1);
        checkAtLeast("--delta-block-rows", deltaBlockRowCount, 1);
        checkAtLeast("--store-latency-ms", storeLatencyMillis, 0);
        MergeCase mergeCase = new MergeCase(caseDirectory);
        try (Stream<Path> files = Files.list(Files.createDirectories(outputDirectory))) {
            if (files.anyMatch(file -> file.toString().endsWith(".parquet"))) {
                throw new MergepoolException(
                        ErrorCode.INVALID_ARGUMENT,
                        "--output-directory " + outputDirectory + " already holds Parquet files");
            }
        }
        Path workDirectory = Files.createTempDirectory(outputDirectory, "inputs-");
        try {
            Path inputDirectory = convertedDirectory == null ? workDirectory : convertedDirectory;
            MergeSpecification specification = prepareInputs(mergeCase, inputDirectory);
            List<Run> warmupRuns = new ArrayList<>();
            while (warmupRuns.size() < maxWarmupCount
                    && (warmupRuns.isEmpty() || warmupRuns.getLast().compilerFraction() > MAX_COMPILER_FRACTION)) {
                warmupRuns.add(timeMerge(specification, inputDirectory));
            }
            List<Run> timedRuns = new ArrayList<>();
            while (timedRuns.size() < repetitionCount) {
                timedRuns.add(timeMerge(specification, inputDirectory));
            }
            return reportOptions.publishReport(createReport(mergeCase, specification, warmupRuns, timedRuns));
        } finally {
            MoreFiles.deleteRecursively(workDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private MergeSpecification prepareInputs(MergeCase mergeCase, Path inputDirectory) throws IOException {
        Path specificationFile = Files.createDirectories(inputDirectory).resolve("specification.pb");
        if (Files.exists(specificationFile)) {
            return MergeSpecification.parseFrom(Files.readAllBytes(specificationFile));
        }
        MergeSpecification specification = MergeSpecification.newBuilder()
                .setSchema(mergeCase.getSchema().toMessage())
                .addAllInputs(mergeCase.convertInputs(inputDirectory, deltaBlockRowCount))
                .setDropTombstonesBelowSequence(Long.MAX_VALUE)
                .setTargetFileBytes(Merger.DEFAULT_TARGET_FILE_BYTES)
                .build();
        Files.write(specificationFile, specification.toByteArray());
        return specification;
    }

    private static void checkAtLeast(String optionName, int value, int minValue) {
        if (value < minValue) {
            throw new MergepoolException(
                    ErrorCode.INVALID_ARGUMENT,
                    "%s must be at least %d, got %d".formatted(optionName, minValue, value));
        }
    }

    private Run timeMerge(MergeSpecification specification, Path inputDirectory) throws IOException {
        for (FileMetadata previousOutput : result.getOutputsList()) {
            Files.delete(outputDirectory.resolve(previousOutput.getName()));
        }
        DirectoryStore store = new DirectoryStore(inputDirectory, outputDirectory, storeLatencyMillis);
        OperatingSystemMXBean process = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        long startCompilerMillis = compiler.getTotalCompilationTime();
        long startCpuNanos = process.getProcessCpuTime();
        long startThreadNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long startNanos = System.nanoTime();
        result = SampleMerges.runMerge(store, specification, "", inputDirectory);
        double elapsedNanos = (double) (System.nanoTime() - startNanos);
        long threadNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startThreadNanos;
        // The process clock has a resolution of 10 ms, so it can lag the thread's.
        long cpuNanos = Math.max(threadNanos, process.getProcessCpuTime() - startCpuNanos);
        return new Run(
                Math.round(result.getInputRowCount() * NANOS_PER_SECOND / cpuNanos),
                elapsedNanos / NANOS_PER_SECOND,
                threadNanos / elapsedNanos,
                cpuNanos / elapsedNanos,
                (compiler.getTotalCompilationTime() - startCompilerMillis) * NANOS_PER_MILLI / elapsedNanos,
                store.getReadCount());
    }

    private Report createReport(
            MergeCase mergeCase, MergeSpecification specification, List<Run> warmupRuns, List<Run> timedRuns)
            throws IOException {
        List<Run> sortedRuns = timedRuns.stream()
                .sorted(Comparator.comparingLong(Run::rowsPerCpuSecond))
                .toList();
        Run medianRun = sortedRuns.get((sortedRuns.size() - 1) / 2);
        long outputRowCount = result.getOutputsList().stream()
                .mapToLong(FileMetadata::getRowCount)
                .sum();
        long expectedRowCount = mergeCase.readExpectedRowCount();
        List<String> failures = outputRowCount == expectedRowCount
                ? List.of()
                : List.of("The output has %d rows, expected %d".formatted(outputRowCount, expectedRowCount));
        return new Report(
                failures.isEmpty(),
                failures,
                mergeCase.getName(),
                medianRun.rowsPerCpuSecond(),
                List.of(
                        sortedRuns.getFirst().rowsPerCpuSecond(),
                        sortedRuns.getLast().rowsPerCpuSecond()),
                medianRun.busyFraction(),
                medianRun.processBusyFraction(),
                result.getInputRowCount(),
                sumBytes(specification.getInputsList()),
                outputRowCount,
                sumBytes(result.getOutputsList()),
                warmupRuns,
                timedRuns);
    }

    private static long sumBytes(List<FileMetadata> files) {
        return files.stream().mapToLong(FileMetadata::getSizeBytes).sum();
    }
}
