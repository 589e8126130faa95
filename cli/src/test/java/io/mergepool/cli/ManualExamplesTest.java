package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the examples of the README and the task pages, which it reads from those files. */
@SlowTest
class ManualExamplesTest {
    private static final Pattern CODE_BLOCK =
            Pattern.compile("^```(\\w*)\n(.*?)^```", Pattern.DOTALL | Pattern.MULTILINE);
    private static final String EXAMPLE_DIRECTORY = "/tmp/shop";

    private record CodeBlock(String language, String text) {}

    /** A csv block is the result of the last statement before it. */
    @ParameterizedTest
    @ValueSource(strings = {"tables", "writing"})
    @ExtendWith(TestCluster.Shared.class)
    void runsSqlExamples(String pageName, TestCluster cluster) throws IOException {
        String tenantName = "manual-" + pageName;
        cluster.runCommand("tenant", "create", tenantName).requireOutput();
        String output = "";
        for (CodeBlock block : readCodeBlocks("docs/" + pageName + ".md")) {
            if (block.language().equals("sql")) {
                output = "\n" + cluster.runSql(tenantName, block.text());
            } else if (block.language().equals("csv")) {
                assertThat(output).endsWith("\n" + block.text());
            }
        }
        assertThat(output).isNotEmpty();
    }

    /** The later pages use the tenant and the table that the README creates. */
    @Test
    void runsShellExamples(@TempDir Path workingDirectory) throws Exception {
        writeLauncher(workingDirectory);
        Path dataDirectory = TestCluster.createDirectory("manual");
        try (TestCluster cluster = new TestCluster(
                dataDirectory,
                TestCluster.createConfiguration()
                        .setStorageNodeCount(1)
                        .setBlobServerCount(1)
                        .setMaxExecutorCount(4)
                        .build())) {
            for (String pagePath : List.of(
                    "README.md",
                    "docs/local-cluster.md",
                    "docs/writing.md",
                    "docs/loading.md",
                    "docs/clients.md",
                    "docs/operations.md",
                    "docs/pool.md")) {
                List<CodeBlock> examples = readCodeBlocks(pagePath).stream()
                        .filter(block -> block.text().contains(EXAMPLE_DIRECTORY))
                        .toList();
                assertThat(examples).as("examples in %s", pagePath).isNotEmpty();
                for (CodeBlock example : examples) {
                    String script = example.text().replace(EXAMPLE_DIRECTORY, "\"$DATA_DIRECTORY\"");
                    TestPrograms.runProgram(
                            List.of("sh", "-ec", "cd \"$WORKING_DIRECTORY\"\n" + script),
                            Map.of(
                                    "DATA_DIRECTORY", dataDirectory.toString(),
                                    "WORKING_DIRECTORY", workingDirectory.toString(),
                                    "JAVA_HOME", System.getProperty("java.home"),
                                    "CLASSPATH", System.getProperty("java.class.path")));
                }
            }

            assertThat(cluster.runSql("shop", "SELECT * FROM orders ORDER BY id"))
                    .isEqualTo("id,status,amount\n1,paid,20.90\n2,placed,5.00\n3,paid,7.25\n");
        }
    }

    /** Replaces bin/mergepool, which would start a second Maven build, with a script that runs the classes under test. */
    private static void writeLauncher(Path workingDirectory) throws IOException {
        Path optionsFile = Path.of("../cluster/src/main/resources/io/mergepool/cluster/jvm/common.options");
        Path launcher = Files.createDirectory(workingDirectory.resolve("bin")).resolve("mergepool");
        Files.writeString(launcher, """
                #!/bin/sh
                exec "$JAVA_HOME/bin/java" "@%s" -XX:TieredStopAtLevel=1 %s "$@"
                """.formatted(optionsFile.toAbsolutePath(), Main.class.getName()));
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    }

    private static List<CodeBlock> readCodeBlocks(String pagePath) throws IOException {
        return CODE_BLOCK
                .matcher(Files.readString(Path.of("..", pagePath)))
                .results()
                .map(block -> new CodeBlock(block.group(1), block.group(2)))
                .toList();
    }
}
