package io.mergepool.cli;

import io.mergepool.cli.StatementSplitter.Statement;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the statements of a script as they are needed, with lookahead. */
final class ScriptReader {
    private static final int READ_BUFFER_LENGTH = 8192;

    private final Reader script;
    private final StatementSplitter splitter = new StatementSplitter();
    private final char[] buffer = new char[READ_BUFFER_LENGTH];
    private final List<Statement> unreadStatements = new ArrayList<>();
    private boolean hasEnded;

    ScriptReader(Reader script) {
        this.script = script;
    }

    /** Returns null at the end of the script. */
    @Nullable
    Statement readStatement() throws IOException {
        return peekStatement(0) == null ? null : unreadStatements.removeFirst();
    }

    /** Returns the unread statement at {@code index}, or null if the script ends before it. */
    @Nullable
    Statement peekStatement(int index) throws IOException {
        while (index >= unreadStatements.size() && !hasEnded) {
            int length = script.read(buffer);
            hasEnded = length < 0;
            unreadStatements.addAll(
                    hasEnded
                            ? splitter.takeRemainder().stream().toList()
                            : splitter.addText(new String(buffer, 0, length)));
        }
        return index < unreadStatements.size() ? unreadStatements.get(index) : null;
    }
}
