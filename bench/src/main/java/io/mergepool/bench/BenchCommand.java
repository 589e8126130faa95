package io.mergepool.bench;

import io.mergepool.bench.clickhouse.ClickHouseCommand;
import io.mergepool.bench.faults.FaultsCommand;
import io.mergepool.bench.run.RunCommand;
import io.mergepool.bench.run.SearchCommand;
import picocli.CommandLine.Command;

/** The parent of the benchmark commands. */
@Command(
        name = "bench",
        description = "Runs a benchmark and checks its result.",
        mixinStandardHelpOptions = true,
        subcommands = {
            // One class per line.
            RunCommand.class,
            SearchCommand.class,
            FaultsCommand.class,
            io.mergepool.bench.extremes.ExtremesCommand.class,
            ClickHouseCommand.class,
            io.mergepool.bench.queries.QueriesCommand.class,
            io.mergepool.bench.isolation.IsolationCommand.class,
            io.mergepool.bench.blob.BlobCommand.class,
            io.mergepool.bench.merge.MergeCommand.class,
            io.mergepool.bench.pool.FairnessCommand.class,
            io.mergepool.bench.pool.RegionCommand.class,
        })
public final class BenchCommand {}
