package io.mergepool.shard.wal;

import com.google.common.collect.Lists;
import io.mergepool.protocol.AssemblerList;
import io.mergepool.protocol.LeaderAddress;
import io.mergepool.protocol.LogFetch;
import io.mergepool.protocol.LogPeer;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a term as many assemblers as its load needs, and replaces one that is slower than the others. Leader loop only. */
final class AssemblerSelection {
    private static final Logger LOGGER = LoggerFactory.getLogger(AssemblerSelection.class);
    /** Each keeps three to six of the pipeline's slots in flight. */
    private static final int MAX_ASSEMBLER_COUNT = 8;

    private static final double RATE_WEIGHT_PER_TICK = 0.2;
    /** The load must fall by this factor before an assembler is removed. Combined batches alone are up to a third smaller. */
    private static final double HYSTERESIS_FACTOR = 2.5;

    /** The load is what the assemblers achieve, which falls when there are too few. */
    private static final double SPARE_CAPACITY_FACTOR = 1.5;

    /** In leader timeouts. */
    private static final double COMPARISON_INTERVAL = 10;

    private static final double SLOW_LATENCY_FACTOR = 1.5;
    private static final Duration SLOW_LATENCY_MARGIN = Duration.ofMillis(15);

    private final LeaderTerm term;
    /** The upload latencies since the last comparison. An assembler that was added since is absent. */
    private final Map<LogPeer, LongSummaryStatistics> latenciesByAssembler = new LinkedHashMap<>();

    private AssemblerList list;
    private double bytesPerSecond;
    private long lastStoredBytes;
    private long lastComparisonNanos;

    AssemblerSelection(LeaderTerm term) {
        this.term = term;
        this.list = AssemblerList.getDefaultInstance();
        this.lastComparisonNanos = term.loop.getNanoTime();
    }

    AssemblerList getList() {
        return list;
    }

    void recordFetch(LogFetch fetch) {
        if (!fetch.getOwnerId().isEmpty()) {
            term.assemblerCandidates.recordTickDelay(fetch.getOwnerId(), fetch.getTickDelayMicros());
        }
    }

    void recordLatency(LogPeer assembler, long latencyNanos) {
        LongSummaryStatistics latencies = latenciesByAssembler.get(assembler);
        if (latencies != null) {
            latencies.accept(latencyNanos);
        }
    }

    /** @param storedBytes the total of this term */
    void handleTick(long storedBytes) {
        double tickSeconds = term.configuration.getTickInterval().toNanos() / 1e9;
        bytesPerSecond += RATE_WEIGHT_PER_TICK * ((storedBytes - lastStoredBytes) / tickSeconds - bytesPerSecond);
        lastStoredBytes = storedBytes;
        if (term.hasElapsed(lastComparisonNanos, COMPARISON_INTERVAL)) {
            excludeSlowAssembler();
        }
        List<LogPeer> assemblers = selectAssemblers();
        if (assemblers.equals(list.getAssemblersList())) {
            return;
        }
        LOGGER.info(
                "Log stream {} has the assemblers {}",
                term.streamIndex,
                Lists.transform(assemblers, LogPeer::getNodeId));
        list = assemblers.isEmpty()
                ? AssemblerList.getDefaultInstance()
                : AssemblerList.newBuilder()
                        .setTerm(LeaderAddress.newBuilder()
                                .setLeader(LogPeers.createPeer(term.host.nodeId, term.host.configuration.address()))
                                .setTerm(term.number))
                        .addAllAssemblers(assemblers)
                        .build();
    }

    private List<LogPeer> selectAssemblers() {
        LogConfiguration.Assembly assembly = term.configuration.assembly();
        double load = bytesPerSecond / assembly.bytesPerSecond();
        boolean isActive = list.getAssemblersCount() > 0;
        double threshold = (assembly.minAssemblerCount() - 0.5) / (isActive ? HYSTERESIS_FACTOR : 1);
        int maxCount = Math.min(
                MAX_ASSEMBLER_COUNT, term.assemblerCandidates.getMemberCount() / assembly.membersPerAssembler());
        if (load < threshold
                || maxCount < assembly.minAssemblerCount()
                || term.findRefusal().isPresent()) {
            return List.of();
        }
        long count = Math.clamp(
                list.getAssemblersCount(),
                Math.round(SPARE_CAPACITY_FACTOR * load),
                Math.round(SPARE_CAPACITY_FACTOR * HYSTERESIS_FACTOR * load));
        List<LogPeer> assemblers = term.assemblerCandidates.selectAssemblers(
                term.streamIndex, list.getAssemblersList(), Math.clamp(count, assembly.minAssemblerCount(), maxCount));
        return assemblers.size() < assembly.minAssemblerCount() ? List.of() : assemblers;
    }

    /** Slots commit in order, so every write waits for the slowest assembler. */
    private void excludeSlowAssembler() {
        List<Map.Entry<LogPeer, LongSummaryStatistics>> ranking = latenciesByAssembler.entrySet().stream()
                .filter(entry -> entry.getValue().getCount() > 0)
                .sorted(Comparator.comparingDouble(entry -> entry.getValue().getAverage()))
                .toList();
        if (!ranking.isEmpty()) {
            double medianNanos =
                    ranking.get((ranking.size() - 1) / 2).getValue().getAverage();
            if (ranking.getLast().getValue().getAverage()
                    > SLOW_LATENCY_FACTOR * medianNanos + SLOW_LATENCY_MARGIN.toNanos()) {
                term.assemblerCandidates.excludeNode(ranking.getLast().getKey().getNodeId());
            }
        }
        latenciesByAssembler.clear();
        list.getAssemblersList().forEach(assembler -> latenciesByAssembler.put(assembler, new LongSummaryStatistics()));
        lastComparisonNanos = term.loop.getNanoTime();
    }
}
