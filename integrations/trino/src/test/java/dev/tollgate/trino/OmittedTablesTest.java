package dev.tollgate.trino;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OmittedTablesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            WITH t AS (SELECT * FROM t WHERE x > 1) SELECT * FROM t                  | c.s.t |
            with "T" (a, b) /* ( */ as (select 1, 2 from u join T on true) table t   | c.s.t |
            WITH a AS (SELECT * FROM b), b AS (SELECT * FROM a) SELECT * FROM b      | c.s.b |
            SELECT * FROM (WITH t AS (SELECT 1) SELECT * FROM t) JOIN t ON true      | c.s.t |
            WITH t AS (SELECT * FROM u, t) SELECT * FROM t                           |       | c.s.t
            WITH t AS (SELECT * FROM c.s.t) SELECT * FROM t, t                       |       |
            WITH t AS (SELECT ') from t', 'it''s' FROM u) SELECT * FROM t            |       |
            WITH RECURSIVE t (n) AS (VALUES 1 UNION SELECT n FROM t) TABLE t         |       |
            UPDATE t SET a = 1                                                       | c.s.t |
            EXPLAIN ANALYZE UPDATE x . "Y""z" SET a = 1                              | c.x.y"z |
            ALTER TABLE a.b.t EXECUTE optimize                                       | a.b.t |
            MERGE INTO t USING u ON true WHEN MATCHED THEN UPDATE SET a = 1          | c.s.t |
            SELECT 1 FROM (WITH t AS (SELECT 1) TABLE t) WINDOW w AS (), t AS () UNION TABLE t | c.s.t | c.s.t
            SELECT (WITH t AS (SELECT 1) TABLE t), 1.0from t                         | c.s.t |
            WITH FUNCTION f() RETURNS int LANGUAGE PYTHON AS $$ ' $$ WITH t AS (TABLE t) TABLE t | c.s.t |
            CREATE TABLE n (a int, LIKE x.t INCLUDING PROPERTIES)                    | c.s.n c.x.t |
            ALTER TABLE IF EXISTS a.b.t RENAME TO u                                  | a.b.t a.b.u |
            """)
    void findsWhatTheGatewayLeavesOut(String sql, String certain, String possible) {
        OmittedTables omitted = omittedFrom(sql);
        assertThat(String.join(" ", new TreeSet<>(omitted.certain))).isEqualTo(certain == null ? "" : certain);
        assertThat(String.join(" ", omitted.possible)).isEqualTo(possible == null ? "" : possible);
    }

    @Test
    void readsAStatementOfTheGatewaysLargestSize() {
        String filler =
                "'" + "x''".repeat(100_000) + "', \"" + "y\"\"".repeat(100_000) + "\" /*" + " ".repeat(300_000) + "*/";
        assertThat(omittedFrom("WITH t AS (SELECT " + filler + " FROM t) TABLE t").certain)
                .containsExactly("c.s.t");
    }

    @Property(seed = "3", tries = 300)
    void textInAStringHidesNoTable(@ForAll @Chars({'\'', '"', '(', ')', '-', '/', '*', '\n', 't', ' '}) String text) {
        String sql = "WITH t AS (SELECT '" + text.replace("'", "''") + "' FROM t) TABLE t";
        assertThat(omittedFrom(sql).certain).containsExactly("c.s.t");
    }

    private static OmittedTables omittedFrom(String sql) {
        return new OmittedTables(new Statement("ann", sql, "Query", List.of(), List.of(), "c", "s", ""));
    }
}
