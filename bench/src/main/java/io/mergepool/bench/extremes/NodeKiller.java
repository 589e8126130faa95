package io.mergepool.bench.extremes;

import io.mergepool.bench.run.ProcessFaults;
import io.mergepool.cluster.LocalCluster;
import io.mergepool.cluster.ProcessStatus;
import io.mergepool.cluster.Role;
import io.mergepool.cluster.Signal;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Kills, restarts and pauses processes, one fault at a time, and notices the servers that exit by themselves. */
final class NodeKiller {
    /** Longer than the lease, so that the other nodes take over the shards. */
    private static final Duration DOWNTIME = Duration.ofSeconds(12);

    /** Lets a resumed node notice that its lease has expired, before which it still reports that it is ready. */
    private static final Duration RESUME_DELAY = Duration.ofSeconds(2);

    final List<String> unplannedExits = new CopyOnWriteArrayList<>();

    private final LocalCluster cluster;

    /** The end of a running takeover is {@link Instant#MAX}. */
    private final NavigableMap<Instant, Instant> takeoverEndsByStart = new ConcurrentSkipListMap<>();

    /** The end of a running pause is {@link Instant#MAX}. */
    private final NavigableMap<Instant, Instant> pauseEndsByStart = new ConcurrentSkipListMap<>();

    private int randomKillCount;
    private int killAfterLoadCount;

    NodeKiller(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /** A takeover lasts from a kill until the restarted nodes have their shards again. Thread-safe. */
    boolean overlapsTakeover(Instant start, Instant end) {
        return overlapsInterval(takeoverEndsByStart, start, end);
    }

    /** A pause lasts until all nodes are ready again. Thread-safe. */
    boolean overlapsPause(Instant start, Instant end) {
        return overlapsInterval(pauseEndsByStart, start, end);
    }

    private static boolean overlapsInterval(NavigableMap<Instant, Instant> endsByStart, Instant start, Instant end) {
        Map.Entry<Instant, Instant> interval = endsByStart.floorEntry(end);
        return interval != null && !interval.getValue().isBefore(start);
    }

    int getKillCount() {
        return takeoverEndsByStart.size();
    }

    double getTakeoverSeconds() {
        return takeoverEndsByStart.entrySet().stream()
                .filter(takeover -> !takeover.getValue().equals(Instant.MAX))
                .mapToDouble(takeover ->
                        Duration.between(takeover.getKey(), takeover.getValue()).toMillis() / 1e3)
                .sum();
    }

    /** Kills one node, and in turn two or all of them. */
    synchronized void killNodes(SplittableRandom random) throws IOException, InterruptedException {
        List<String> names = new ArrayList<>(listNodeNames());
        Collections.shuffle(names, random);
        restartNodes(names.subList(0, List.of(2, 1, names.size(), 1).get(randomKillCount++ % 4)));
    }

    /** Kills in turn a log leader, so that the others take over, and all nodes. */
    synchronized void killNodesAfterLoad() throws IOException, InterruptedException {
        Optional<ProcessStatus> leader = killAfterLoadCount++ % 2 == 0
                ? cluster.listProcesses(Role.STORAGE_NODE).stream()
                        .filter(ProcessFaults::isLeader)
                        .findFirst()
                : Optional.empty();
        restartNodes(leader.map(node -> List.of(node.name())).orElseGet(this::listNodeNames));
    }

    private List<String> listNodeNames() {
        return cluster.listProcesses(Role.STORAGE_NODE).stream()
                .map(ProcessStatus::name)
                .toList();
    }

    private void restartNodes(List<String> killedNames) throws IOException, InterruptedException {
        // The kill would hide an earlier exit.
        restartExitedNodes();
        System.err.println(LocalTime.now(ZoneOffset.UTC) + " Killing " + killedNames);
        Instant start = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        takeoverEndsByStart.put(start, Instant.MAX);
        for (String name : killedNames) {
            cluster.signalProcess(name, Signal.KILL);
        }
        Thread.sleep(DOWNTIME);
        startNodes(killedNames);
        takeoverEndsByStart.put(start, Instant.now());
    }

    synchronized void pauseProcess(String name, Duration pause) throws IOException, InterruptedException {
        System.err.println(LocalTime.now(ZoneOffset.UTC) + " Pausing " + name + " for " + pause.toSeconds() + " s");
        Instant start = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        pauseEndsByStart.put(start, Instant.MAX);
        cluster.signalProcess(name, Signal.STOP);
        try {
            Thread.sleep(pause);
        } finally {
            cluster.signalProcess(name, Signal.CONT);
        }
        Thread.sleep(RESUME_DELAY);
        restartExitedNodes();
        for (ProcessStatus node : cluster.listProcesses(Role.STORAGE_NODE)) {
            cluster.awaitReady(node.name());
        }
        pauseEndsByStart.put(start, Instant.now());
    }

    synchronized void restartExitedNodes() throws IOException, InterruptedException {
        List<String> names = cluster.listProcesses().stream()
                .filter(server -> !server.isRunning())
                .map(ProcessStatus::name)
                .toList();
        for (String name : names) {
            unplannedExits.add("%s exited at %s; see %s"
                    .formatted(
                            name,
                            LocalTime.now(ZoneOffset.UTC),
                            cluster.getProcess(name).logFile()));
            System.err.println(unplannedExits.getLast());
        }
        startNodes(names);
    }

    private void startNodes(List<String> names) throws IOException, InterruptedException {
        for (String name : names) {
            cluster.startProcess(name);
        }
        for (String name : names) {
            cluster.awaitReady(name);
        }
    }
}
