package dev.tollgate.sparktrial;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Random queries that all return {@code k INT, v BIGINT, s STRING}, and that each have one right set of rows. */
final class RandomSql {
    /** Each shows how its scan was divided, which must be as in plain Spark. %s is a table. */
    private static final List<String> PARTITION_BOUND = List.of(
            "SELECT k, v, s FROM %s TABLESAMPLE (40 PERCENT) REPEATABLE (7)",
            "SELECT k, v, s FROM %s WHERE rand(3) < 0.5",
            "SELECT k, bigint(randn(5) * 100) AS v, s FROM %s",
            "SELECT k, monotonically_increasing_id() %% 1009 AS v, s FROM %s",
            "SELECT k, bigint(spark_partition_id()) AS v, s FROM %s");

    private static final List<String> SCANS = List.of(
            "SELECT k, v, s FROM %s",
            "SELECT k, v, s FROM %s",
            "SELECT k, v, s FROM %s WHERE day = 1",
            "SELECT k, v, s FROM %s WHERE origin <> 'iad' AND id %% 3 > 0",
            "SELECT k, v, s FROM %s WHERE day = 9",
            "SELECT day AS k, bigint(price * 100) AS v, s || origin AS s FROM %s WHERE id < 30",
            "SELECT k, v, s || right(input_file_name(), 70) AS s FROM %s",
            "SELECT k, input_file_block_length() AS v, s FROM %s WHERE input_file_name() LIKE '%%day=0%%'");

    private static final List<String> CONSTANTS = List.of(
            "SELECT int(id * 3) AS k, id AS v, string(id) AS s FROM range(25)",
            "SELECT * FROM VALUES (7, 1L, 'a'), (NULL, 2L, 'b'), (7, NULL, NULL), (30, 4L, 'd') AS t(k, v, s)",
            "SELECT 7 AS k, 1L + 1 AS v, 'one' AS s");

    private static final List<String> PREDICATES = List.of(
            "v > 20",
            "k < 60",
            "k IS NOT NULL",
            "v % 3 = 1 OR k = 7",
            "s LIKE '%1%'",
            "k IN (1, 7, 9, 30)",
            "v IS NULL");

    private static final List<String> AGGREGATES = List.of(
            "count(*)",
            "sum(v)",
            "min(v)",
            "bigint(avg(v) * 10)",
            "count(DISTINCT v)",
            "count(DISTINCT v) + count(DISTINCT s)",
            "sum(v) FILTER (WHERE v > 10)",
            "bigint(percentile(v, 0.5))",
            "approx_count_distinct(v)",
            "bit_xor(v)",
            "bigint(hash(array_sort(collect_list(v))) % 1000)",
            "max_by(v, struct(s, v))");

    private static final List<String> WINDOWS = List.of(
            "bigint(rank() OVER (PARTITION BY k ORDER BY v))",
            "bigint(row_number() OVER (ORDER BY k, v, s))",
            "sum(v) OVER (PARTITION BY k)",
            "sum(v) OVER (PARTITION BY k % 3 ORDER BY k, v, s ROWS 2 PRECEDING)",
            "lag(v) OVER (PARTITION BY s ORDER BY k, v)");

    /** $A is the input, and $P, $G and $W are a predicate, an aggregate and a window function. */
    private static final List<String> UNARY = List.of(
            "SELECT * FROM $A WHERE $P",
            "SELECT k % 11 AS k, v - k AS v, s FROM $A",
            "SELECT k, twice(v) AS v, s FROM $A WHERE twice(v) > -60",
            "SELECT k, $G AS v, max(s) AS s FROM $A GROUP BY k",
            "SELECT min(k) AS k, $G AS v, s FROM $A GROUP BY s HAVING count(*) > 1",
            "SELECT max(k) AS k, $G AS v, min(s) AS s FROM $A",
            "SELECT k, $G AS v, s FROM (SELECT k % 4 AS k, v, s FROM $A) GROUP BY ROLLUP (k, s)",
            "SELECT DISTINCT * FROM $A",
            "SELECT k, $W AS v, s FROM $A",
            "SELECT k, v, s FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY v, s) AS n FROM $A) WHERE n <= 2",
            "SELECT * FROM $A ORDER BY v DESC, k, s LIMIT 25",
            "SELECT * FROM $A ORDER BY s, k, v LIMIT 30 OFFSET 7",
            "SELECT * FROM $A ORDER BY k, v, s OFFSET 5",
            "SELECT 7 AS k, count(*) AS v, 'limit' AS s FROM (SELECT * FROM $A LIMIT 17)",
            "SELECT e AS k, v, s FROM $A LATERAL VIEW OUTER explode(filter(array(k, k + 1), x -> x % 3 > 0)) AS e",
            "SELECT /*+ REPARTITION(3) */ * FROM $A",
            "SELECT /*+ REPARTITION_BY_RANGE(3, v) */ * FROM $A",
            "SELECT /*+ REBALANCE(k) */ * FROM $A",
            "SELECT * FROM $A SORT BY v",
            "SELECT * FROM $A CLUSTER BY k",
            "SELECT 1 AS k, a - b AS v, s FROM (SELECT k % 2 AS p, v, s FROM $A) PIVOT (sum(v) FOR p IN (0 AS a, 1 AS b))",
            "WITH c AS $A SELECT k, v, s FROM c WHERE $P UNION ALL SELECT k, count(*), min(s) FROM c GROUP BY k",
            "WITH c AS (SELECT *, rand() AS u FROM $A) SELECT k, v, s FROM (SELECT * FROM c EXCEPT SELECT * FROM c WHERE $P)",
            "WITH c AS (SELECT *, anything() AS u FROM $A) SELECT k, v, s FROM c WHERE u IN (SELECT u FROM c)");

    private static final List<String> HINTS =
            List.of("", "", "BROADCAST(r)", "BROADCAST(l)", "MERGE(r)", "SHUFFLE_HASH(r)", "SHUFFLE_REPLICATE_NL(r)");

    /** Each keeps a join's result to a few times its inputs. */
    private static final List<String> CONDITIONS = List.of(
            "l.k = r.k AND l.v = r.v",
            "l.k <=> r.k AND l.v % 4 = r.v % 4",
            "l.k = r.k AND (l.v + r.v) % 5 = 0",
            "l.v = r.k AND length(l.s || r.s) % 2 = 0",
            "pmod(hash(l.k, l.v, r.k, r.v), 300) = 0");

    /** $H is a hint, and $C a condition. */
    private static final List<String> BINARY = List.of(
            join("INNER"),
            join("INNER"),
            join("LEFT"),
            join("RIGHT"),
            join("FULL"),
            "SELECT $H l.* FROM $A l LEFT SEMI JOIN $B r ON $C",
            "SELECT $H l.* FROM $A l LEFT ANTI JOIN $B r ON $C",
            "SELECT * FROM $A UNION ALL SELECT * FROM $B",
            "SELECT k, count(*) AS v, min(s) AS s FROM (SELECT * FROM $A UNION ALL SELECT * FROM $B) GROUP BY k",
            "SELECT * FROM $A UNION SELECT * FROM $B",
            "SELECT * FROM $A EXCEPT ALL SELECT * FROM $B",
            "SELECT k, 0L AS v, left(s, 3) AS s FROM $A INTERSECT SELECT k, 0L, left(s, 3) FROM $B",
            "SELECT * FROM $A WHERE k IN (SELECT k FROM $B)",
            "SELECT * FROM $A WHERE s NOT IN (SELECT s FROM $B)",
            "SELECT * FROM $A l WHERE v > 100 OR EXISTS (SELECT 1 FROM $B r WHERE l.k = r.k AND l.s <> r.s)",
            "SELECT * FROM $A WHERE s >= (SELECT min(s) FROM $B) OR v > (SELECT avg(v) FROM $B)",
            "SELECT k, v, (SELECT max(s) FROM $B r WHERE r.k = l.k) AS s FROM $A l",
            "SELECT l.k, x.n AS v, concat_ws(' ', l.s, x.t) AS s FROM $A l,"
                    + " LATERAL (SELECT count(*) AS n, min(s) AS t FROM $B r WHERE r.k = l.k) x");

    private final Random random;
    private final Path lake;
    private final Consumer<MarkedTables.Table> define;
    private final boolean restricted;

    /** {@code define} is called for each use of a table whose definition is refused. */
    RandomSql(Random random, Path lake, Consumer<MarkedTables.Table> define) {
        this.define = define;
        this.lake = lake;
        this.random = random;
        restricted = random.nextInt(3) == 0;
    }

    String query(int depth) {
        if (depth == 0) {
            return leaf();
        }
        return pick(random.nextInt(5) < 3 ? UNARY : BINARY)
                .replace("$P", pick(PREDICATES))
                .replace("$G", pick(AGGREGATES))
                .replace("$W", pick(WINDOWS))
                .replace("$H", pick(HINTS).replaceFirst(".+", "/*+ $0 */"))
                .replace("$C", pick(CONDITIONS))
                .replace("$A", "(" + query(depth - 1) + ")")
                .replace("$B", "(" + query(random.nextInt(depth)) + ")");
    }

    /** Any that must stay away from the driver has its statement refused, so it is rare. */
    String table() {
        MarkedTables.Table table = restricted && random.nextBoolean()
                ? MarkedTables.RESTRICTED.get(random.nextInt(11) / 5)
                : pick(MarkedTables.OPEN);
        if (!table.reachesDriver()) {
            define.accept(table);
        }
        return table.name();
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private String leaf() {
        return switch (random.nextInt(20)) {
            case 0 -> pick(CONSTANTS);
            case 1 -> "SELECT tag AS k, v, s FROM orders LATERAL VIEW explode(tags) AS tag WHERE id < 100";
            case 2, 3, 4, 5 -> "SELECT k, v, s FROM archive WHERE id % 500 = " + random.nextInt(2);
            case 6, 7 -> pick(PARTITION_BOUND).formatted(table());
            case 8 ->
                "SELECT k, _metadata.file_size AS v, s || right(_metadata.file_path, 70) AS s FROM parquet.`"
                        + lake.resolve("orders") + "`";
            default -> pick(SCANS).formatted(table());
        };
    }

    private static String join(String type) {
        return "SELECT $H coalesce(l.k, r.k) AS k, l.v - r.v AS v, concat_ws(' ', l.s, r.s) AS s FROM $A l " + type
                + " JOIN $B r ON $C";
    }
}
