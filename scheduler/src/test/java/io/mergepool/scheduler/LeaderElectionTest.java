package io.mergepool.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.mergepool.common.ErrorCode;
import io.mergepool.common.EventLoop;
import io.mergepool.common.MergepoolException;
import io.mergepool.common.VirtualEventLoop;
import io.mergepool.store.InMemoryObjectStore;
import io.mergepool.store.ObjectStore;
import io.mergepool.store.RetryingStore;
import io.micrometer.core.instrument.Timer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderElectionTest {
    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final ObjectStore store = new InMemoryObjectStore();
    private final Candidate first = new Candidate("first:1");
    private final Candidate second = new Candidate("second:1");
    private String lostBodyEtag = "";

    @BeforeEach
    void electFirst() {
        first.election.start();
        loop.advanceTime(Duration.ofMillis(100));
        second.election.start();
        loop.advanceTime(Duration.ofSeconds(30));
        assertThat(first.isActive).isTrue();
        assertThat(second.isActive).isFalse();
    }

    @Test
    void reportsLeaderAddressOnlyOnStandby() {
        assertThat(first.leaderAddress).isEmpty();
        assertThat(second.leaderAddress).isEqualTo("first:1");

        first.setPaused(true);
        loop.advanceTime(Duration.ofSeconds(2));
        first.setPaused(false);
        loop.advanceTime(Duration.ofSeconds(2));

        assertThat(first.leaderAddress).isEqualTo("second:1");
        assertThat(second.leaderAddress).isEmpty();
    }

    @Test
    void replacesUnreadableLeaseOnceItHasStoppedChanging() {
        for (int index = 0; index < 10; index++) {
            store.put("scheduler/leader", ByteBuffer.wrap(new byte[] {(byte) index}))
                    .join();
            loop.advanceTime(Duration.ofSeconds(4));
            assertThat(first.isActive || second.isActive).isFalse();
        }

        loop.advanceTime(Duration.ofSeconds(11));

        assertThat(first.isActive).isNotEqualTo(second.isActive);
    }

    @Test
    void replacesLeaseWhoseReadsKeepFailing() {
        first.setPaused(true);
        lostBodyEtag =
                store.getAttributes("scheduler/leader").join().orElseThrow().etag();

        loop.advanceTime(Duration.ofSeconds(9));
        assertThat(second.isActive).isFalse();
        loop.advanceTime(Duration.ofSeconds(11));

        assertThat(second.isActive).isTrue();
    }

    @Test
    void handsOverAtOnceOnResignation() {
        var _ = first.election.resign();
        loop.advanceTime(Duration.ofMillis(300));

        assertThat(first.isActive).isFalse();
        assertThat(second.isActive).isTrue();
    }

    @Test
    void replacesOnlyTheLeaderThatHasExitedBeforeItsLeaseExpires() {
        first.setPaused(true);
        second.election.handleLeaderExit("third:1");
        loop.advanceTime(Duration.ofMillis(300));
        assertThat(second.isActive).isFalse();

        second.election.handleLeaderExit("first:1");
        loop.advanceTime(Duration.ofMillis(300));
        assertThat(second.isActive).isTrue();
    }

    @Test
    void replacesPausedLeaderWhichBecomesStandbyAndCanLeadAgain() {
        first.setPaused(true);
        loop.advanceTime(Duration.ofSeconds(2));
        assertThat(second.isActive).isTrue();

        first.setPaused(false);
        loop.advanceTime(Duration.ofMillis(100));
        assertThat(first.isActive).isFalse();

        second.setPaused(true);
        loop.advanceTime(Duration.ofSeconds(4));
        assertThat(first.isActive).isTrue();
    }

    @Test
    void renewsSlowlyOnlyWhileNoJobIsAssigned() {
        loop.advanceTime(Duration.ofSeconds(30));
        first.setPaused(true);
        loop.advanceTime(Duration.ofMillis(1900));
        first.setPaused(false);
        loop.advanceTime(Duration.ofSeconds(20));
        assertThat(second.isActive).isFalse();

        first.assignmentCount++;
        loop.advanceTime(Duration.ofSeconds(1));
        assertThat(first.isActive).isTrue();
        first.setPaused(true);
        loop.advanceTime(Duration.ofMillis(1900));
        assertThat(second.isActive).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1700, 3500})
    void keepsOneSchedulerActiveOnSlowStore(long delayMillis) {
        first.storeDelay = Duration.ofMillis(delayMillis);
        second.storeDelay = first.storeDelay;
        loop.advanceTime(Duration.ofSeconds(30));

        assertThat(loop.runUntil(() -> first.isActive == second.isActive, Duration.ofMinutes(2)))
                .isFalse();
    }

    /** One scheduler process, whose tasks do not run while it is paused. */
    private final class Candidate implements EventLoop {
        final List<Runnable> delayedTasks = new ArrayList<>();
        long assignmentCount;
        Duration storeDelay = Duration.ZERO;
        boolean isPaused;
        boolean isActive;
        String leaderAddress = "";
        final LeaderElection election;

        Candidate(String address) {
            election = new LeaderElection(
                    new RetryingStore(createSlowStore(), this, new SplittableRandom(1)),
                    this,
                    address,
                    () -> assignmentCount,
                    value -> isActive = value,
                    value -> leaderAddress = value);
        }

        private ObjectStore createSlowStore() {
            return Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
                if (method.getName().equals("get")
                        && store.getAttributes((String) arguments[0])
                                .join()
                                .filter(attributes -> attributes.etag().equals(lostBodyEtag))
                                .isPresent()) {
                    return CompletableFuture.failedFuture(
                            new MergepoolException(ErrorCode.UNAVAILABLE, "No intact replica"));
                }
                Object result = method.invoke(store, arguments);
                return result instanceof CompletableFuture<?> response && storeDelay.isPositive()
                        ? response.thenApplyAsync(value -> value, task -> schedule(storeDelay, task))
                        : result;
            });
        }

        void setPaused(boolean value) {
            isPaused = value;
            delayedTasks.forEach(this::execute);
            delayedTasks.clear();
        }

        @Override
        public long getNanoTime() {
            return loop.getNanoTime();
        }

        @Override
        public long getEpochMillis() {
            return loop.getEpochMillis();
        }

        @Override
        public void execute(Runnable task) {
            schedule(Duration.ZERO, task);
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            return loop.schedule(delay, () -> {
                if (isPaused) {
                    delayedTasks.add(task);
                } else {
                    task.run();
                }
            });
        }
    }
}
