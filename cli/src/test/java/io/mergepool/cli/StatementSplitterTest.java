package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.mergepool.cli.StatementSplitter.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatementSplitterTest {
    @Test
    void splitsStatementsOutsideQuotesAndComments() {
        assertThat(splitScript("SELECT 'a;''\n;b', \"c;\" /* ; */ -- it's;\n, 1 - -2 / 3;; SELECT 2; -- end"))
                .extracting(Statement::sql)
                .containsExactly("SELECT 'a;''\n;b', \"c;\" /* ; */ -- it's;\n, 1 - -2 / 3", "SELECT 2");
    }

    @Test
    void keepsLineEndsInsideQuotesAndUnifiesTheOthers() {
        assertThat(splitScript("SELECT\r\n'a\r\nb',\r'a\rb', \"a\r\"\n, 'a\nb';-- comment\rSELECT 2"))
                .containsExactly(
                        new Statement("SELECT\n'a\r\nb',\n'a\rb', \"a\r\"\n, 'a\nb'", 1), new Statement("SELECT 2", 9));
    }

    @Test
    void dropsByteOrderMarkAndCommentsAroundStatement() {
        assertThat(splitScript(
                        "\uFEFFSELECT 1; -- first\n/* second */\nUPDATE t SET n = n + 1 -- third\n/* fourth */;"))
                .containsExactly(new Statement("SELECT 1", 1), new Statement("UPDATE t SET n = n + 1", 3));
    }

    @Test
    void nestsBlockComments() {
        assertThat(splitScript(
                        "/* a /* b */ DELETE FROM t; */ SELECT 1; /* a /* b */ -- c */ SELECT 2; /*/ ; **/ SELECT 3"))
                .extracting(Statement::sql)
                .containsExactly("SELECT 1", "SELECT 2", "SELECT 3");
    }

    @Test
    void passesIncompleteStatementUnchanged() {
        for (String script :
                List.of("DELETE FROM t /* WHERE k = 1;", "/* SELECT 1;", "SELECT 'a; ", "SELECT 1 -", "/")) {
            assertThat(splitScript(script)).extracting(Statement::sql).containsExactly(script);
        }
    }

    @Test
    void readsEscapeStringsAsTheServerDoes() {
        String update = "UPDATE t SET name = E'O\\'Brien' -- the customer's request; ticket 7\nWHERE id = 1";
        String insert = "INSERT INTO t VALUES (e'\\\\', 'a\\', E'\\';', 'b\r\nc')";
        String query = "SELECT date'\\'";

        assertThat(splitScript(String.join(";\n", update, insert, query, "SELECT 2")))
                .extracting(Statement::sql)
                .containsExactly(update, insert, query, "SELECT 2");
    }

    @Test
    void keepsInvalidTokenInItsStatement() {
        assertThat(splitScript("SELECT E'\\x41; DELETE FROM t; \\;', 0x10; SELECT 1e;SELECT 2"))
                .extracting(Statement::sql)
                .containsExactly("SELECT E'\\x41; DELETE FROM t; \\;', 0x10", "SELECT 1e", "SELECT 2");
    }

    @Test
    void refusesUnclosedQuoteBeforeItBuffersAllInput() {
        StatementSplitter splitter = new StatementSplitter();
        splitter.addText("SELECT 1;\nSELECT '" + "a;".repeat(10 << 20));

        assertThatThrownBy(() -> splitter.addText("a;")).hasMessageContaining("unclosed quote");
    }

    /** Checks that the result does not depend on how the input is divided. */
    private static List<Statement> splitScript(String script) {
        List<Statement> statements = splitScript(script, script.length());
        for (int partLength = 1; partLength < script.length(); partLength++) {
            assertThat(splitScript(script, partLength)).isEqualTo(statements);
        }
        return statements;
    }

    private static List<Statement> splitScript(String script, int partLength) {
        StatementSplitter splitter = new StatementSplitter();
        List<Statement> statements = new ArrayList<>();
        Splitter.fixedLength(partLength).split(script).forEach(part -> statements.addAll(splitter.addText(part)));
        splitter.takeRemainder().ifPresent(statements::add);
        return statements;
    }
}
