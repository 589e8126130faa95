package io.mergepool.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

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
class ThreadSchedulingTest {
    /** In /proc/thread-self/stat, counted from the field after the thread's name. */
    private static final int NICE_FIELD_INDEX = 16;

    @Test
    void changesOnlyTheFactorysThreads() throws Exception {
        int initialValue = readNiceValue();
        assumeTrue(initialValue < ThreadScheduling.BACKGROUND_NICE_VALUE);

        try (ExecutorService executor = Executors.newSingleThreadExecutor(
                ThreadScheduling.createBackgroundFactory(Executors.defaultThreadFactory()))) {
            assertThat(executor.submit(ThreadSchedulingTest::readNiceValue).get())
                    .isEqualTo(ThreadScheduling.BACKGROUND_NICE_VALUE);
            assertThat(readNiceValue()).isEqualTo(initialValue);
        }
    }

    private static int readNiceValue() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(Splitter.on(' ')
                .splitToList(status.substring(status.lastIndexOf(')') + 2))
                .get(NICE_FIELD_INDEX));
    }
}
