package dev.tollgate.sparktrial;

import dev.tollgate.sparktrial.Player.Action;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Plays one of Spark's SQL tests with its rows spread over the sites. A view of constants is replaced by a sharded copy.
 * A table is written as the test says, and while queries run, a view of a sharded copy hides it.
 */
final class ShardedTest {
    private static final Pattern VIEW_OF_CONSTANTS = Pattern.compile(
            "(?is)create\\s+(?:or\\s+replace\\s+)?temp(?:orary)?\\s+view\\s+(\\w+)(?:.*\\bvalues\\b.*|(?!.*\\bfrom\\b).*)");
    private static final Pattern TABLE =
            Pattern.compile("(?is)create\\s+table\\s+(?:if\\s+not\\s+exists\\s+)?(\\w+)[\\s(].*");
    private static final Pattern QUERY =
            Pattern.compile("(?is)(?!.*\\binsert\\b)(select|with|from|table|values|\\().*");

    private final Desk desk;
    private final SqlTest test;
    private final Consumer<Desk.Finding> report;
    private final Set<String> tables = new TreeSet<>();
    private final Set<String> changed = new TreeSet<>();
    private final Set<String> hidden = new TreeSet<>();
    private final Map<String, String> copies = new HashMap<>();

    ShardedTest(Desk desk, SqlTest test, Consumer<Desk.Finding> report) {
        this.desk = desk;
        this.test = test;
        this.report = report;
    }

    void play(Map<String, String> commonTables) {
        desk.onBoth(Action.CLEAR, "");
        commonTables.forEach((name, copy) -> {
            if (test.statements().stream().anyMatch(sql -> mentions(sql, name))) {
                desk.onBoth(Action.SQL, "CREATE TABLE " + name + " " + copy);
            }
        });
        for (String sql : test.statements()) {
            if (QUERY.matcher(sql).matches()) {
                tables.stream().filter(table -> mentions(sql, table)).forEach(this::hide);
                compare(sql);
            } else {
                command(sql);
            }
        }
    }

    private void command(String sql) {
        hidden.forEach(table -> desk.onBoth(Action.SQL, "DROP VIEW IF EXISTS `" + table + "`"));
        hidden.clear();
        if (compare(sql).verdict() != Desk.Verdict.EQUAL) {
            return;
        }
        Matcher table = TABLE.matcher(sql);
        if (table.matches()) {
            tables.add(table.group(1).toLowerCase(Locale.ROOT));
        }
        tables.stream().filter(name -> mentions(sql, name)).forEach(changed::add);
        Matcher view = VIEW_OF_CONSTANTS.matcher(sql);
        if (view.matches()) {
            tables.remove(view.group(1).toLowerCase(Locale.ROOT));
            shard(view.group(1));
            replace(view.group(1));
        }
    }

    private void hide(String table) {
        if (changed.remove(table)) {
            // The copy is of plain Spark's table, so this is what shows a wrong write.
            compare("SELECT * FROM `" + table + "`");
            shard(table);
        }
        if (!hidden.contains(table) && replace(table)) {
            hidden.add(table);
        }
    }

    /** It fails if the table is gone, or Parquet cannot hold it. The test then goes on with the original. */
    private void shard(String name) {
        Outcome copy = desk.send(desk.plain(), "setup", Action.SHARD, "`" + name + "`");
        copies.compute(name, (key, old) -> copy.failed() ? null : copy.rows().get(0));
    }

    private boolean replace(String name) {
        if (!copies.containsKey(name)) {
            return false;
        }
        String sql = "CREATE OR REPLACE TEMPORARY VIEW `" + name + "` " + copies.get(name);
        boolean made = !desk.send(desk.plain(), "setup", Action.SQL, sql).failed();
        if (made) {
            desk.require(desk.placed(), Action.SQL, sql);
        }
        return made;
    }

    private Desk.Finding compare(String sql) {
        Desk.Finding finding = desk.compare(test.name(), Action.SQL, sql);
        report.accept(finding);
        return finding;
    }

    private static boolean mentions(String sql, String name) {
        return Pattern.compile("(?i)\\b" + name + "\\b").matcher(sql).find();
    }
}
