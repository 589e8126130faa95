package io.mergepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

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

    private static List<Statement> splitScript(String script) {
        StatementSplitter splitter = new StatementSplitter();
        List<Statement> statements = new ArrayList<>();
        script.chars()
                .forEach(character -> splitter.addCharacter((char) character).ifPresent(statements::add));
        splitter.takeRemainder().ifPresent(statements::add);
        return statements;
    }
}
