package io.mergepool.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs programs from PATH for tests. */
final class ExternalPrograms {
    private ExternalPrograms() {}

    static void assumeInstalled(String program) {
        assumeTrue(
                Splitter.on(File.pathSeparator)
                        .splitToStream(System.getenv("PATH"))
                        .anyMatch(directory -> Files.isExecutable(Path.of(directory, program))),
                program + " is not on PATH");
    }

    /** Returns standard output. Skips the test if the program is not installed, and fails it on a non-zero exit. */
    static String runProgram(Path workDirectory, List<String> command) throws IOException, InterruptedException {
        assumeInstalled(command.getFirst());
        Path outputFile = workDirectory.resolve("stdout");
        Path errorFile = workDirectory.resolve("stderr");
        Process process = new ProcessBuilder(command)
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile())
                .start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES))
                    .as("%s exits", command.getFirst())
                    .isTrue();
            assertThat(process.exitValue())
                    .as("%s", Files.readString(errorFile))
                    .isZero();
            return Files.readString(outputFile);
        } finally {
            process.destroyForcibly();
        }
    }
}
