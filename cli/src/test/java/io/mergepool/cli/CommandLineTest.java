package io.mergepool.cli;

import static io.mergepool.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergepool.cluster.ClusterConfiguration;
import io.mergepool.common.Secrets;
import io.mergepool.common.TlsSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Tests the parts of the commands that need no cluster. */
class CommandLineTest {
    @TempDir
    Path directory;

    @Test
    void printsHelpForEveryCommand() {
        CommandLine root = Main.createCommandLine("");
        assertThat(root.getSubcommands())
                .containsKeys(
                        "demo",
                        "cluster",
                        "storage-node",
                        "executor",
                        "scheduler",
                        "blob-server",
                        "tenant",
                        "sql",
                        "load",
                        "compact",
                        "bench");

        assertThat(listCommands(root)).allSatisfy(command -> {
            String name = command.getCommandSpec().qualifiedName();
            String[] arguments =
                    Stream.of((name + " --help").split(" ", -1)).skip(1).toArray(String[]::new);
            assertThat(runCommand(arguments).requireOutput()).contains("Usage: " + name);
        });
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            unknown-command                                         | unknown-command
            cluster                                                 | Missing required subcommand
            cluster start                                           | --data-directory
            cluster start --data-directory=D --storage-nodes=0      | storageNodeCount=0
            cluster start --data-directory=D --tls-ca=D/ca.pem      | --tls-ca needs --tls-certificate
            cluster status --data-directory=D                       | No local cluster in
            sql --tenant=a                                          | Expected either --data-directory
            sql --address=no-port --token-file=D/token              | does not exist
            executor --config=D/missing.toml                        | cannot read
            """)
    void failsWithOneLineCause(String arguments, String expectedMessage) {
        assertThat(runCommand(arguments.replace("=D", "=" + directory).split(" ", -1))
                        .requireError())
                .contains(expectedMessage);
    }

    @Test
    void keepsStoredTlsFlagsThatAreNotGiven() {
        ClusterConfiguration configuration = applyFlags(
                ClusterConfiguration.createBuilder().build(), "--tls-certificate=/1.pem", "--tls-key=/1.key");
        configuration = applyFlags(configuration, "--tls-certificate=/2.pem", "--tls-key=/2.key");
        assertThat(configuration.tls().caFile()).isEqualTo(Path.of("/2.pem"));

        configuration = applyFlags(configuration, "--tls-ca=/ca.pem");
        assertThat(configuration.tls())
                .isEqualTo(new TlsSettings(true, Path.of("/2.pem"), Path.of("/2.key"), Path.of("/ca.pem")));

        configuration = applyFlags(configuration, "--tls-certificate=/3.pem", "--tls-key=/3.key");
        assertThat(configuration.tls())
                .isEqualTo(new TlsSettings(true, Path.of("/3.pem"), Path.of("/3.key"), Path.of("/ca.pem")));
    }

    private static ClusterConfiguration applyFlags(ClusterConfiguration configuration, String... flags) {
        return CommandLine.populateCommand(new ClusterOptions(), flags).applyTo(configuration);
    }

    @Test
    void readsRoleFlagsFromFileUnlessOverridden() throws IOException {
        Path file = Files.writeString(directory.resolve("node.toml"), """
                name = "from-file"
                port = 7000
                allow-plaintext = true
                scheduler = ["a:1", "b:1"]
                """);
        CommandLine command =
                Main.createCommandLine("storage-node").getSubcommands().get("storage-node");

        assertThat(ConfigurationFile.expandArguments(
                        command.getCommandSpec(), List.of("--config=" + file, "--name", "from-flag")))
                .containsExactly(
                        "--config=" + file,
                        "--name",
                        "from-flag",
                        "--port=7000",
                        "--allow-plaintext=true",
                        "--scheduler=a:1",
                        "--scheduler=b:1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            slot = 2          | unknown key slot
            slots = [1, 2]    | key slots takes a single value
            slots =           | line 1
            slots = "many"    | --slots
            """)
    void rejectsInvalidConfigurationFile(String content, String expectedMessage) throws IOException {
        Path file = Files.writeString(directory.resolve("executor.toml"), content);

        assertThat(runCommand("executor", "--config", file.toString()).requireError())
                .contains(expectedMessage);
    }

    @Test
    void exportsExecutorSecretsWithoutAdminToken() throws IOException {
        Path file = directory.resolve("secrets.json");
        Path executorFile = directory.resolve("executor.json");
        runCommand("secrets", "generate", file.toString()).requireOutput();
        runCommand("secrets", "export-executor", file.toString(), executorFile.toString())
                .requireOutput();

        Secrets secrets = Secrets.load(file);
        assertThat(Files.readString(executorFile)).doesNotContain(secrets.adminToken());
        assertThat(Secrets.loadForExecutor(executorFile))
                .isEqualTo(new Secrets("", secrets.clusterSecret(), secrets.s3AccessKey(), secrets.s3SecretKey()));
        assertThat(runCommand("secrets", "admin-token", executorFile.toString()).requireError())
                .contains("needs admin_token");
    }

    @Test
    void neverOverwritesSecretsFile() {
        String file = directory.resolve("secrets.json").toString();
        runCommand("secrets", "generate", file).requireOutput();
        String token = runCommand("secrets", "admin-token", file).requireOutput();

        assertThat(runCommand("secrets", "generate", file).requireError()).contains("already exists");
        assertThat(runCommand("secrets", "admin-token", file).requireOutput()).isEqualTo(token);
    }

    @Test
    void printsRowsInEveryFormat() throws IOException {
        assertThat(formatRows(OutputFormat.TABLE)).isEqualTo("""
                text    | number     | day
                --------+------------+-----------
                表\\x1b, | 0.00000001 | 2026-11-11
                        |        NaN | NULL
                """);
        assertThat(formatRows(OutputFormat.CSV))
                .isEqualTo("text,number,day\n\"表\033,\",0.00000001,2026-11-11\n\"\",NaN,\n");
        assertThat(formatRows(OutputFormat.JSON)).isEqualTo("""
                [{"text":"表\\u001B,","number":0.00000001,"day":"2026-11-11"},
                {"text":"","number":"NaN","day":null}]
                """);
    }

    private static String formatRows(OutputFormat format) throws IOException {
        StringWriter output = new StringWriter();
        List<List<?>> rows = List.of(
                List.of("表\033,", new BigDecimal("1E-8"), LocalDate.of(2026, 11, 11)),
                Arrays.asList("", Double.NaN, null));
        format.writeAll(new PrintWriter(output), List.of("text", "number", "day"), rows, row -> row);
        return output.toString();
    }

    private static List<CommandLine> listCommands(CommandLine parent) {
        return Stream.concat(
                        Stream.of(parent),
                        parent.getSubcommands().values().stream().flatMap(child -> listCommands(child).stream()))
                .toList();
    }
}
