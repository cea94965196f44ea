package dev.tollgate.sparktrial;

import static org.apache.spark.sql.functions.expr;
import static org.apache.spark.sql.functions.when;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import java.util.zip.ZipFile;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** TPC-H as Parquet. Orders and their lines are sharded: 15% at fra, 55% at iad and 30% at sin. */
public final class Tpch {
    private static final Map<String, String> SHARD_KEYS = Map.of("lineitem", "l_orderkey", "orders", "o_orderkey");
    private static final Map<String, List<String>> WHOLE = Map.ofEntries(
            Map.entry("customer", List.of("fra")),
            Map.entry("partsupp", List.of("iad")),
            Map.entry("supplier", List.of("sin")),
            Map.entry("part", Lake.SITES),
            Map.entry("nation", Lake.SITES),
            Map.entry("region", Lake.SITES));

    private final Processes processes;
    private final Path root;

    /** The tables of each scale are written once, and kept in the build's folder. */
    Tpch(Processes processes, double scale) throws Exception {
        this.processes = processes;
        root = Files.createDirectories(processes.target().resolve("tpch-" + scale));
        try (FileChannel lock =
                FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lock.lock();
            if (!Files.exists(root.resolve("whole"))) {
                ProcessBuilder writer =
                        processes.java("tpch", List.of(), "127.0.0.1", List.of(Tpch.class.getName(), root, scale));
                if (processes.start(writer).waitFor() != 0) {
                    throw new IOException("The tables were not written. See tpch.log.");
                }
                Files.createFile(root.resolve("whole"));
            }
        }
    }

    List<Lake.Folder> folders() {
        List<Lake.Folder> folders = new ArrayList<>();
        for (String table : SHARD_KEYS.keySet()) {
            Lake.SITES.forEach(site -> folders.add(
                    new Lake.Folder(table + "-" + site, root.resolve(table + "/site=" + site), List.of(site))));
        }
        WHOLE.forEach((table, sites) -> folders.add(new Lake.Folder(table, root.resolve(table), sites)));
        return folders;
    }

    void attach(Analyst analyst) {
        for (TpchTable<?> table : TpchTable.getTables()) {
            String name = table.getTableName();
            analyst.rows(
                    "CREATE TEMPORARY VIEW " + name + " USING parquet OPTIONS (path '" + root.resolve(name) + "')");
        }
    }

    /** From 1 to 22, as Spark's own tests have it. */
    String statement(int number) {
        try (ZipFile tests =
                new ZipFile(processes.target().resolve("spark/sql-tests.jar").toFile())) {
            return new String(
                    tests.getInputStream(tests.getEntry("tpch/q" + number + ".sql"))
                            .readAllBytes(),
                    StandardCharsets.UTF_8);
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    /** Writes the tables into a folder, at a scale. */
    public static void main(String[] arguments) throws IOException {
        SparkSession spark = SparkSession.builder()
                .master("local[6]")
                .config("spark.ui.enabled", false)
                .getOrCreate();
        for (TpchTable<?> table : TpchTable.getTables()) {
            String name = table.getTableName();
            String key = SHARD_KEYS.get(name);
            Path text = Path.of(name + ".tbl").toAbsolutePath();
            Stream<String> lines = StreamSupport.stream(
                            table.createGenerator(Double.parseDouble(arguments[1]), 1, 1)
                                    .spliterator(),
                            false)
                    .map(row -> StringUtils.chop(row.toLine()));
            Files.write(text, (Iterable<String>) lines::iterator);
            String schema = table.getColumns().stream().map(Tpch::declaration).collect(Collectors.joining(","));
            // Six files of equal size at each site, so that Spark packs no two sites' files into one task.
            spark.conf().set("spark.sql.files.openCostInBytes", key == null ? 4 << 20 : 64);
            Dataset<Row> rows = spark.read().option("sep", "|").schema(schema).csv(text.toString());
            String folder = arguments[0] + "/" + name;
            if (key == null) {
                rows.coalesce(2).write().mode("overwrite").parquet(folder);
            } else {
                Column percent = expr("pmod(hash(" + key + "), 100)");
                rows.withColumn(
                                "site",
                                when(percent.lt(15), "fra")
                                        .when(percent.lt(70), "iad")
                                        .otherwise("sin"))
                        .write()
                        .mode("overwrite")
                        .partitionBy("site")
                        .parquet(folder);
            }
            Files.delete(text);
        }
        spark.stop();
    }

    private static String declaration(TpchColumn<?> column) {
        String type = switch (column.getType().getBase()) {
            case IDENTIFIER -> "bigint";
            case INTEGER -> "int";
            case DATE -> "date";
            case DOUBLE -> "decimal(15,2)";
            case VARCHAR -> "string";
        };
        return column.getColumnName() + " " + type;
    }
}
