package io.mergepool.postgres.session;

import io.mergepool.postgres.wire.SqlState;
import io.mergepool.postgres.wire.TokenReader;
import io.mergepool.sql.parse.SqlParser;
import io.mergepool.sql.parse.SqlTokenizer;
import io.mergepool.sql.parse.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/** Splits a query string into statements, and parses those that concern the session. */
final class CommandParser {
    private static final int MAX_STATEMENT_COUNT = 10_000;
    private static final long COMMAND_BYTES = 256;
    private static final long NAME_BYTES = 64;
    private static final Set<String> ROW_CHANGE_KEYWORDS = Set.of("INSERT", "UPDATE", "DELETE");

    private final String sql;
    private final TokenReader tokens;

    private CommandParser(String sql) {
        this.sql = sql;
        this.tokens = new TokenReader(sql);
    }

    /** Returns the heap size of {@code command} without its characters. */
    static long estimateObjectBytes(SqlCommand command) {
        return COMMAND_BYTES
                + (command instanceof SqlCommand.CopyIn copy
                        ? NAME_BYTES * copy.columnNames().size()
                        : 0);
    }

    /** Returns at least one command, and passes the heap size of each to {@code reserveBytes}. */
    static List<SqlCommand> parseCommands(String text, LongConsumer reserveBytes) {
        SqlParser.checkLength(text);
        reserveBytes.accept((long) Character.BYTES * text.length());
        List<SqlCommand> commands = new ArrayList<>();
        SqlTokenizer tokenizer = new SqlTokenizer(text);
        for (Token first = tokenizer.readToken(); first.kind() != Token.Kind.END; first = tokenizer.readToken()) {
            if (!first.matches(";")) {
                commands.add(readCommand(text, first, tokenizer));
                reserveBytes.accept(estimateObjectBytes(commands.getLast()));
            }
            if (commands.size() > MAX_STATEMENT_COUNT) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
                        "The query string exceeds the limit of %d statements".formatted(MAX_STATEMENT_COUNT));
            }
        }
        return commands.isEmpty() ? List.of(new SqlCommand.Empty()) : commands;
    }

    /** Consumes the statement that starts with {@code first}, and its semicolon. */
    private static SqlCommand readCommand(String text, Token first, SqlTokenizer tokenizer) {
        String keyword = first.keyword();

        Token previous = first;
        Token token = tokenizer.readToken();
        while (token.kind() != Token.Kind.END && !token.matches(";")) {
            if (keyword.equals("WITH") && previous.matches(")") && ROW_CHANGE_KEYWORDS.contains(token.keyword())) {
                keyword = token.keyword();
            }
            previous = token;
            token = tokenizer.readToken();
        }
        String sql = text.substring(first.start(), previous.end());
        return switch (keyword) {
            case "SELECT", "WITH", "(" -> new SqlCommand.Engine(sql, "SELECT");
            case "INSERT" -> new SqlCommand.Engine(sql, "INSERT 0");
            case "UPDATE", "DELETE" -> new SqlCommand.Engine(sql, keyword);
            case "TRUNCATE" -> new SqlCommand.Engine(sql, "TRUNCATE TABLE");
            case "CREATE", "ALTER", "DROP" ->
                new SqlCommand.Engine(
                        sql, keyword + " " + new TokenReader(sql).peekToken(1).keyword());
            case "COPY" -> new CopyParser(sql).parseCopy();
            default -> new CommandParser(sql).parseSessionCommand();
        };
    }

    private SqlCommand parseSessionCommand() {
        String keyword = tokens.readToken().keyword();
        SqlCommand command = switch (keyword) {
            case "BEGIN", "START" -> {
                tokens.acceptAny("WORK", "TRANSACTION");
                yield new SqlCommand.Begin(parseTransactionModes(""));
            }
            case "COMMIT", "END" -> {
                tokens.acceptAny("WORK", "TRANSACTION");
                yield new SqlCommand.Commit();
            }
            case "ROLLBACK", "ABORT" -> {
                tokens.acceptAny("WORK", "TRANSACTION");
                yield tokens.acceptText("TO")
                        ? new SqlCommand.RollbackToSavepoint(parseSavepointName())
                        : new SqlCommand.Rollback();
            }
            case "SAVEPOINT" -> new SqlCommand.CreateSavepoint(tokens.parseName());
            case "RELEASE" -> new SqlCommand.ReleaseSavepoint(parseSavepointName());
            case "SET" -> parseSet();
            case "RESET" ->
                new SqlCommand.ResetSetting(tokens.acceptText("ALL") ? null : parseSettingName(), false, keyword);
            case "SHOW" ->
                tokens.isAt("TABLES")
                        ? new SqlCommand.Engine(sql, keyword)
                        : new SqlCommand.ShowSetting(parseSettingName());
            case "DEALLOCATE" -> {
                tokens.acceptText("PREPARE");
                yield new SqlCommand.Deallocate(tokens.acceptText("ALL") ? null : tokens.parseName());
            }
            case "DISCARD" -> {
                tokens.expectText("ALL");
                yield new SqlCommand.DiscardAll();
            }
            default -> new SqlCommand.Engine(sql, keyword);
        };
        if (!(command instanceof SqlCommand.Engine)) {
            tokens.expectEnd();
        }
        return command;
    }

    private String parseSavepointName() {
        tokens.acceptText("SAVEPOINT");
        return tokens.parseName();
    }

    private SqlCommand parseSet() {
        if (tokens.acceptText("TRANSACTION")) {
            return new SqlCommand.SetSettings(parseTransactionModes(""), true);
        }
        if (tokens.acceptText("SESSION", "CHARACTERISTICS", "AS", "TRANSACTION")) {
            return new SqlCommand.SetSettings(parseTransactionModes(SessionSettings.DEFAULT_PREFIX), false);
        }
        boolean isLocal = !tokens.acceptText("SESSION") && tokens.acceptText("LOCAL");
        String name = parseSettingName();
        tokens.acceptAny("TO", "=");
        if (tokens.acceptText("DEFAULT")) {
            return new SqlCommand.ResetSetting(name, isLocal, "SET");
        }
        List<String> values = tokens.parseList(() -> tokens.isAtString()
                ? tokens.parseString()
                : (tokens.acceptText("-") ? "-" : "") + tokens.readToken().text());
        return new SqlCommand.SetSettings(Map.of(name, String.join(", ", values)), isLocal);
    }

    private String parseSettingName() {
        if (tokens.acceptText("TIME", "ZONE")) {
            return "timezone";
        }
        return tokens.acceptText("TRANSACTION", "ISOLATION", "LEVEL")
                ? SessionSettings.ISOLATION
                : String.join(".", tokens.parseQualifiedName());
    }

    /** Returns the modes as settings whose names start with {@code prefix}. */
    private Map<String, String> parseTransactionModes(String prefix) {
        Map<String, String> modes = new HashMap<>();
        while (!tokens.isAtEnd()) {
            if (tokens.acceptText("ISOLATION", "LEVEL")) {
                modes.put(
                        prefix + SessionSettings.ISOLATION,
                        tokens.isAt("SERIALIZABLE")
                                ? tokens.parseName()
                                : tokens.parseName() + " " + tokens.parseName());
            } else if (tokens.acceptText("READ", "ONLY")) {
                modes.put(prefix + SessionSettings.READ_ONLY, "on");
            } else if (tokens.acceptText("READ", "WRITE")) {
                modes.put(prefix + SessionSettings.READ_ONLY, "off");
            } else if (!tokens.acceptAny(",", "DEFERRABLE") && !tokens.acceptText("NOT", "DEFERRABLE")) {
                throw tokens.createSyntaxError("ISOLATION LEVEL, READ ONLY or READ WRITE");
            }
        }
        return modes;
    }
}
