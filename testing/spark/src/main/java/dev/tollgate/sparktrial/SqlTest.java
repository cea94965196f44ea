package dev.tollgate.sparktrial;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One file of Spark's own SQL tests, from its jar of tests. Its first statements apply its settings. */
record SqlTest(String name, List<String> statements) {
    /** These need functions that only Spark's own test runner defines. */
    private static final String NEED_FUNCTIONS = "(udf|udaf|udtf)/.*";

    private static final Map<String, String> SETTINGS_BY_FOLDER = Map.of(
            "nonansi/", "spark.sql.ansi.enabled=false",
            "postgreSQL/", "spark.sql.legacy.interval.enabled=true",
            "timestampNTZ/", "spark.sql.timestampType=TIMESTAMP_NTZ");

    private static final Pattern STATEMENT = Pattern.compile("(?s)-- !query\n(.*?)\n-- !query schema\n");
    private static final Pattern SETTING = Pattern.compile("(?m)^--SET (.*)$");

    /** The two sides insert one after the other, so each would store another time. */
    private static final String NOW = "'" + Instant.now() + "'";

    private static final String WISCONSIN_COLUMNS = "unique1 INT, unique2 INT, two INT, four INT, ten INT, twenty INT,"
            + " hundred INT, thousand INT, twothousand INT, fivethous INT, tenthous INT, odd INT, even INT,"
            + " stringu1 STRING, stringu2 STRING, string4 STRING";

    static List<SqlTest> all(Path jar) throws IOException {
        List<SqlTest> tests = new ArrayList<>();
        try (FileSystem zip = FileSystems.newFileSystem(jar);
                Stream<Path> files = Files.walk(zip.getPath("sql-tests/inputs"))) {
            for (Path input : files.sorted().toList()) {
                String name = zip.getPath("sql-tests/inputs").relativize(input).toString();
                Path results = zip.getPath("sql-tests/results", name + ".out");
                if (Files.exists(results) && !name.matches(NEED_FUNCTIONS)) {
                    tests.add(new SqlTest(name, statements(name, Files.readString(input), Files.readString(results))));
                }
            }
        }
        return tests;
    }

    /** The tables that the tests take for granted, each with what follows its name in a CREATE VIEW. */
    static Map<String, String> commonTables(Path jar, Path folder) throws IOException {
        Map<String, String> tables = new LinkedHashMap<>();
        tables.put("testdata", "AS SELECT int(id) AS key, string(id) AS value FROM range(1, 101)");
        tables.put(
                "arraydata",
                "AS SELECT sequence(int(id), int(id) + 2) AS arraycol, array(arraycol) AS nestedarraycol FROM range(1, 3)");
        tables.put(
                "mapdata",
                "AS SELECT map_from_entries(transform(sequence(1, 6 - int(id)), i -> (i, chr(96 + i) || id))) AS mapcol"
                        + " FROM range(1, 6)");
        try (FileSystem zip = FileSystems.newFileSystem(jar)) {
            for (List<String> table : List.of(
                    List.of("aggtest", "agg.data", "a INT, b FLOAT"),
                    List.of("onek", "onek.data", WISCONSIN_COLUMNS),
                    List.of("tenk1", "tenk.data", WISCONSIN_COLUMNS))) {
                Path file = folder.resolve(table.get(1));
                Files.copy(zip.getPath("test-data/postgresql", table.get(1)), file);
                tables.put(table.get(0), "(" + table.get(2) + ") USING csv OPTIONS (sep '\\t', path '" + file + "')");
            }
        }
        return tables;
    }

    /** The file of results has each statement by itself, with those of the files that it imports. */
    private static List<String> statements(String name, String input, String results) {
        List<String> settings = new ArrayList<>();
        SETTINGS_BY_FOLDER.forEach((folder, setting) -> {
            if (name.startsWith(folder)) {
                settings.add(setting);
            }
        });
        SETTING.matcher(input)
                .results()
                .forEach(line -> settings.addAll(List.of(line.group(1).split(","))));
        return Stream.concat(
                        settings.stream().map(setting -> "SET " + setting),
                        STATEMENT.matcher(results).results().map(found -> found.group(1)))
                .filter(sql -> !sql.contains("LOCATION '/")) // It would name a folder outside the trial's.
                .map(sql -> sql.startsWith("INSERT") ? sql.replace("'now'", NOW) : sql)
                .toList();
    }
}
