package dev.tollgate.analysis.querylog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.Input;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.TraceLine;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TraceImportTest {
    private static final Path EXAMPLES = Path.of("../../examples/import");
    private static final String HEADER = "id,start,duration_s,cpu_s,tables,tenant\n";
    private static final String CLEAN = HEADER
            + "a,2026-03-17 09:00:00,2.5,1250.5,hive.web.x hive.sales.orders,Zoë\n"
            + "b,2026-04-02 13:00:05,60,1234,hive.web.x,ops\n";

    @TempDir
    Path folder;

    @Test
    void readsTrinosEvents() throws IOException {
        Imported all = read(EXAMPLES.resolve("trino-events.jsonl"));
        assertThat(all.faults()).isEmpty();
        assertThat(all.leftOut()).isEqualTo(Map.of("read no table", 1L));
        assertThat(all.trace()).extracting(TraceLine::atS).containsExactly(0.0, 5.0, 20.0);
        TraceLine join = all.trace().get(0);
        assertThat(join.runsS()).isEqualTo(120);
        assertThat(join.query().tenant()).isEqualTo("ana");
        assertThat(join.query().inputs().get(1))
                .isEqualTo(new Input(
                        "hive.sales.customers", List.of("fra"), 2, 6.25, 0.015625, true, null, List.of("fra", "lon")));
        assertThat(all.trace().get(2).query().inputs().get(0).gb())
                .as("rows but no bytes: the catalog's size")
                .isEqualTo(0.5);
    }

    @Test
    void readsEventsInAnArrayAndNamesADamagedLine() throws IOException {
        List<String> events = Files.readAllLines(EXAMPLES.resolve("trino-events.jsonl"));
        List<TraceLine> clean = read(EXAMPLES.resolve("trino-events.jsonl")).trace();
        assertThat(read("a.json", "[\n" + String.join(",\n", events) + "]").trace())
                .isEqualTo(clean);
        String epoch = String.join("\n", events).replace("\"2026-03-17T09:00:05.500Z\"", "1773738005.500000000");
        assertThat(read("c.json", epoch.replace(":1820,", ":\"PT30M20S\",")).trace())
                .isEqualTo(clean);
        Imported damaged = read("b.jsonl", "{\"meta\n" + String.join("\n", events) + "\n" + events.get(1));
        assertThat(damaged.trace()).isEqualTo(clean);
        assertThat(damaged.faults()).singleElement().asString().startsWith("line 1 of");
        assertThat(damaged.leftOut()).containsEntry("logged twice", 1L);
    }

    @Test
    void aSpreadsheetsFileReadsLikeACleanOne() throws IOException {
        List<TraceLine> clean = read("clean.csv", CLEAN).trace();
        assertThat(clean).extracting(TraceLine::atS).containsExactly(0.0, 16 * 86_400 + 14_405.0);
        assertThat(clean.get(0).query().cores()).isCloseTo(500.2, within(1e-9));
        String german = """
                \uFEFFAbfragen;;\r
                ;;\r
                Tenant;ID;Start;Duration (s);CPU s;Tables;\r
                Zoë;a;17.03.2026 09:00;2,5;1.250,5;"hive.web.x; HIVE.sales.orders";\r
                ;;;\r
                 ops ;b;02.04.2026 13:00:05;0:01:00;1.234;hive.web.x;\r
                """;
        String american = HEADER.replace(',', '\t')
                + "a\t3/17/26 9:00 AM\t2.5\t1,250.50\thive.web.x,hive.sales.orders\tZoë\n"
                + "b\t4/2/26 1:00:05 PM\t6E+01\t1,234\thive.web.x\tops";
        assertThat(read("german.csv", german).trace()).isEqualTo(clean);
        assertThat(read(Files.writeString(folder.resolve("us.txt"), american, StandardCharsets.UTF_16))
                        .trace())
                .isEqualTo(clean);
    }

    @Test
    void namesEachRowThatItCannotReadAndGuessesNothing() throws IOException {
        Imported all = read(
                "bad.csv",
                HEADER
                        + "a,01/02/2026 09:00,5,5,hive.web.x,\"two\nlines\"\n"
                        + "b,2026-02-01 09:00,\"1,234\",5,hive.web.x,t\n"
                        + "c,2026-02-01 09:00,5,5,hive.gone.x,t\n"
                        + "d,2026-02-01 09:00,2,5,5,hive.web.x,t\n"
                        + "e,2026-02-30 09:00,5,5,hive.web.x,t\n"
                        + "f,2026-02-01 09:00,5,5,hive.web.x,t\n"
                        + "f,2026-02-01 09:00,6,5,hive.web.x,t\n");
        assertThat(all.trace()).hasSize(1);
        assertThat(all.faults())
                .satisfiesExactly(
                        fault -> assertThat(fault).contains("line 2 ", "--date-order"),
                        fault -> assertThat(fault).contains("line 4 ", "1,234", "--decimal"),
                        fault -> assertThat(fault).contains("line 5 ", "hive.gone.x"),
                        fault -> assertThat(fault).contains("line 6 ", "7 cells"),
                        fault -> assertThat(fault).contains("line 7 ", "2026-02-30"),
                        fault -> assertThat(fault).contains("line 9 ", "repeats"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"cores", "CPUs", "CPUS", "CPU(s)"})
    void aCountOfCoresIsNotTakenForSeconds(String title) throws IOException {
        String log = "start,duration_s," + title + ",cpu_ms,tables\n2026-03-17 09:00,120,64,7200000,hive.web.x\n";
        assertThat(read("a.csv", log).trace().get(0).query().cores()).isEqualTo(60);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16", "windows-1252"})
    void theEncodingOfOneFileDoesNotSpoilAnother(String saved) throws IOException {
        Path file = Files.writeString(folder.resolve("teams.csv"), "zoë", Charset.forName(saved));
        try (BufferedReader text = TextFiles.open(file, Charset.forName("windows-1252"))) {
            assertThat(text.readLine()).isEqualTo("zoë");
        }
    }

    @Test
    void microsecondsAreNotTakenForSeconds() {
        assertThatThrownBy(() -> read("a.csv", "start,Duration (µs),cpu_s,tables\n2026-03-17 09:00,12,1,hive.web.x\n"))
                .hasMessageContaining("lacks the columns duration_s");
    }

    @Test
    void aDateWithDotsHasItsDayFirstOnlyIfItCannotBeginWithItsYear() throws IOException {
        assertThat(read("a.csv", HEADER + "a,26.03.17 23:59,1,1,hive.web.x,t\n").faults())
                .singleElement()
                .asString()
                .contains("--date-order");
        assertThat(read("b.csv", HEADER + "a,01.03.2026 23:59,1,1,hive.web.x,t\n")
                        .faults())
                .isEmpty();
    }

    @Test
    void aDateThatMayBeginWithItsYearIsNotGuessed() throws IOException {
        assertThat(read("a.csv", HEADER + "a,26/03/17 23:59,1,1,hive.web.x,t\n").faults())
                .singleElement()
                .asString()
                .contains("--date-order");
        Times times = new Times(new Spelling(null, null, Spelling.DateOrder.YMD, ZoneOffset.UTC, null));
        assertThat(times.instant("start", "26/03/17 23:59")).isEqualTo("2026-03-17T23:59:00Z");
    }

    @Test
    @Timeout(60)
    void eventsFromAPipeAreAllRead() throws Exception {
        Path events = EXAMPLES.resolve("trino-events.jsonl");
        Path pipe = folder.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        // A second opening finds the pipe empty.
        Process writer = new ProcessBuilder(
                        "sh", "-c", "cat \"$0\" >\"$1\"; : >\"$1\"", events.toString(), pipe.toString())
                .start();
        try {
            assertThat(read(pipe).trace()).isEqualTo(read(events).trace());
        } finally {
            writer.destroy();
        }
    }

    @Test
    void readsSlurmsJobsOnceAndInItsClocks() throws IOException {
        Imported all = read("sacct.txt", """
                JobID|Start|duration_s|cpu_s|Table(s)
                71|2026-03-02T09:00:00|7-04:00:00|08:30.250|hive.web.x
                72|2026-03-02T09:00:01|00:09:00|00:18:00|hive.web.x
                71.batch|2026-03-02T09:00:00|7-04:00:00|00:30.000|hive.web.x
                71.0|2026-03-02T09:00:00|7-04:00:00|08:00.250|hive.web.x
                72.1|2026-03-02T09:00:01|00:09:00|00:18:00|hive.web.x
                """);
        assertThat(all.faults()).isEmpty();
        assertThat(all.leftOut()).isEqualTo(Map.of("a step of a job", 3L));
        assertThat(all.trace()).extracting(TraceLine::runsS).containsExactly(7 * 86_400 + 4 * 3600.0, 540.0);
    }

    @Test
    void aQueryArrivesWhenItWasCreatedAndOneWithNoTableNeedsNoCpu() throws IOException {
        Imported all = read("jobs.csv", """
                job_id,creation_time,start_time,end_time,total_slot_ms,tables
                a,2026-03-02 09:00,2026-03-02 09:00,2026-03-02 09:10,9000,hive.web.x
                b,2026-03-02 09:00,2026-03-02 09:10,2026-03-02 09:20,9000,hive.web.x
                c,2026-03-02 09:00,,,,
                """);
        assertThat(all.faults()).isEmpty();
        assertThat(all.trace()).extracting(TraceLine::atS).containsExactly(0.0, 0.0);
        assertThat(all.trace()).extracting(TraceLine::runsS).containsExactly(600.0, 600.0);
    }

    @Test
    void refusesAnOpenQuoteAndAnUnknownEncoding() throws IOException {
        assertThatThrownBy(() -> read("quote.csv", CLEAN.replace("Zoë", "\"Zoë")))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("line 2 ");
        Path latin = Files.writeString(folder.resolve("latin.csv"), CLEAN, StandardCharsets.ISO_8859_1);
        assertThatThrownBy(() -> read(latin)).hasMessageContaining("--encoding");
    }

    @Test
    void aCatalogReadsAlikeInBothFormsAndPrefersTheLongestPrefix() throws IOException {
        assertThat(CatalogFile.read(EXAMPLES.resolve("catalog.csv"), Spelling.LEARNED)
                        .tables())
                .isEqualTo(catalog().tables());
        Catalog nested = new Catalog(List.of(table("*", 1), table("a.*", 2), table("a.b.*", 3), table("A.b.c", 4)));
        assertThat(List.of("ab.c", "a.bb.c", "a.b.d", "a.B.c"))
                .map(name -> nested.gb(name))
                .containsExactly(1.0, 2.0, 3.0, 4.0);
        assertThatThrownBy(() -> table("a.b*", 1)).isInstanceOf(InvalidInputException.class);
    }

    private static Catalog.Table table(String name, double gb) {
        return new Catalog.Table(name, List.of("fra"), gb, null);
    }

    private Imported read(String name, String text) throws IOException {
        return read(Files.writeString(folder.resolve(name), text));
    }

    private Imported read(Path log) throws IOException {
        return Imported.of(log, catalog(), TeamsFile.NONE, folder);
    }

    private static Catalog catalog() throws IOException {
        return CatalogFile.read(EXAMPLES.resolve("catalog.yaml"), Spelling.LEARNED);
    }
}
