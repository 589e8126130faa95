package io.mergepool.blobserver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class IdlePriorityTest {
    private static final int SCHED_IDLE = 5;
    /** The policy is field 41 of a thread's stat file, and the fields after the name start at 3. */
    private static final int POLICY_INDEX = 41 - 3;

    private static int readPolicy() throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(Splitter.on(' ')
                .splitToList(stat.substring(stat.lastIndexOf(')') + 2))
                .get(POLICY_INDEX));
    }

    @Test
    void lowersItsOwnThreadsAndNotTheStartedPoolThatTheyUse() throws Exception {
        try (ExecutorService critical = Threads.createStartedPool("critical", 2, 10);
                ExecutorService bulk =
                        Executors.newSingleThreadExecutor(IdlePriority.wrapFactory(Threads.createFactory("bulk")))) {
            assertThat(bulk.submit(IdlePriorityTest::readPolicy).get()).isEqualTo(SCHED_IDLE);
            assertThat(bulk.submit(() -> critical.submit(IdlePriorityTest::readPolicy)
                                    .get())
                            .get())
                    .isEqualTo(readPolicy());
        }
    }
}
