package io.mergepool.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergepool.testsupport.SlowTest;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.jline.terminal.Size;
import org.jline.terminal.impl.LineDisciplineTerminal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Tests that the sql command reads a statement's text unchanged or refuses it. */
@SlowTest
class SqlInputTest {
    @Test
    void shellKeepsTypedTabs() throws IOException {
        String line = "\tSELECT\t'a\tb';";
        try (LineDisciplineTerminal terminal =
                new LineDisciplineTerminal("test", "xterm", OutputStream.nullOutputStream(), UTF_8)) {
            terminal.setSize(new Size(80, 24));
            terminal.processInputBytes((line + "\n").getBytes(UTF_8));

            assertThat(SqlShell.createLineReader(terminal).readLine()).isEqualTo(line);
        }
    }

    @Test
    void shellStopsAtInvalidUtf8() throws IOException {
        SqlShell shell = new SqlShell(null, new PrintWriter(new StringWriter()), OutputFormat.CSV);

        assertThatThrownBy(() -> shell.handleInput("INSERT INTO t VALUES ('M\uFFFDller'),"))
                .hasMessageContaining("not valid UTF-8");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void refusesLatin1Argument() throws Exception {
        assertThat(runSqlProcess("SELECT 'caf\\351'")).contains("STATEMENT is not valid UTF-8");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void acceptsEncodedReplacementCharacterInArgument() throws Exception {
        assertThat(runSqlProcess("SELECT '\\357\\277\\275'")).contains("Expected either --data-directory");
    }

    /** Returns the error output of sql without connection options. printf expands the octal escapes of the statement. */
    private static String runSqlProcess(String escapedStatement) throws IOException, InterruptedException {
        return TestPrograms.runProgram(
                List.of(
                        "sh",
                        "-c",
                        "! \"$0/bin/java\" io.mergepool.cli.Main sql \"$(printf \"$1\")\" 2>&1",
                        System.getProperty("java.home"),
                        escapedStatement),
                Map.of("LC_ALL", "C.UTF-8", "CLASSPATH", System.getProperty("java.class.path")));
    }
}
