package io.mergepool.cli;

import com.google.common.base.Enums;
import io.mergepool.cli.StatementSplitter.Statement;
import io.mergepool.common.MergepoolException;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Objects;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.Reference;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** The interactive shell, with line editing and history in memory. Ctrl-C cancels the input or the running query. */
final class SqlShell {
    private static final String HELP =
            "End statements with ';'. Commands: \\format table|csv|json, \\quit. Ctrl-C cancels a query.";

    private final StatementRunner runner;
    private final PrintWriter errors;
    private final StatementSplitter splitter = new StatementSplitter();
    private OutputFormat format;

    SqlShell(StatementRunner runner, PrintWriter errors, OutputFormat format) {
        this.runner = runner;
        this.errors = errors;
        this.format = format;
    }

    void readStatements() throws IOException {
        try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
            Thread shellThread = Thread.currentThread();
            terminal.handle(Terminal.Signal.INT, _ -> shellThread.interrupt());
            LineReader reader = createLineReader(terminal);
            errors.println(HELP);
            boolean isOpen = true;
            while (isOpen) {
                Thread.interrupted();
                try {
                    isOpen = handleInput(reader.readLine(splitter.isInsideStatement() ? "        -> " : "mergepool> "));
                } catch (UserInterruptException _) {
                    splitter.takeRemainder();
                } catch (EndOfFileException _) {
                    isOpen = false;
                }
            }
        }
    }

    static LineReader createLineReader(Terminal terminal) {
        LineReader reader = LineReaderBuilder.builder()
                .terminal(terminal)
                // Otherwise "!" and "\" in SQL would be rewritten.
                .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                .build();
        // The default binding is completion, which discards the tab.
        Objects.requireNonNull(reader.getKeyMaps().get(LineReader.MAIN))
                .bind(new Reference(LineReader.SELF_INSERT), "\t");
        return reader;
    }

    /** Returns false if the user quits. {@code input} holds several lines after a paste. */
    boolean handleInput(String input) throws IOException {
        // The terminal's reader decodes an invalid byte as U+FFFD.
        if (input.contains("\uFFFD")) {
            throw new IOException("The input is not valid UTF-8, or contains U+FFFD. Its statement has not run");
        }
        String command = splitter.isInsideStatement() ? "" : input.strip();
        if (command.matches("(?i)(\\\\q|\\\\?quit|\\\\?exit);?")) {
            return false;
        }
        if (command.startsWith("\\")) {
            String formatName = command.replaceFirst("^\\\\format\\s+", "").toUpperCase(Locale.ROOT);
            Enums.getIfPresent(OutputFormat.class, formatName)
                    .toJavaUtil()
                    .ifPresentOrElse(value -> format = value, () -> errors.println(HELP));
            return true;
        }
        try {
            for (Statement statement : splitter.addText(input + '\n')) {
                long startNanos = System.nanoTime();
                long rowCount = runner.runStatement(statement, format);
                errors.printf(
                        "(%d %s, %.3f s)%n",
                        rowCount, rowCount == 1 ? "row" : "rows", (System.nanoTime() - startNanos) / 1e9);
            }
        } catch (MergepoolException error) {
            splitter.takeRemainder();
            errors.println(
                    Thread.interrupted()
                            ? "Cancelled. A write may still take effect."
                            : "Error: " + error.getMessage());
        }
        return true;
    }
}
