package dev.tollgate.analysis.querylog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.Input;
import dev.tollgate.model.TraceLine;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logs and catalogs as engines, warehouses and platform teams write them. */
class RealLogsTest {
    private static final String CATALOG = """
            tables:
              - {name: pg.crm.people, sites: [fra], gb: 3, allowed_sites: [fra]}
              - {name: pg.crm.deals, sites: [fra], gb: 1}
              - {name: hive.web.clicks, shard: eu, sites: [fra], gb: 30, allowed_sites: [fra, lon], day_column: ds}
              - {name: hive.web.clicks, shard: us, sites: [iad], gb: 10, days: 90, gb_per_day: 5, day_column: ds}
              - {name: "*", sites: [iad], gb: 500}
            copies:
              - {table: "hive.web.clicks#eu", site: lon, days: 7}
              - {table: "hive.web.clicks#us", site: fra, days: 90}
            """;
    private static final String PUSHED_DOWN = """
            {"catalogName": "pg", "schema": "_generated", "table": "_generated_query", "physicalInputBytes": 8e9}""";
    private static final String PEOPLE = """
            {"catalog": "pg", "schema": "crm", "table": "people"}""";
    private static final String HEADER = "start,duration_s,cpu_s,tables,days,user\n";

    @TempDir
    Path folder;

    @Test
    void aPushedDownQueryReadsTheTablesThatItsStatementNames() throws IOException {
        String tables = PEOPLE + "," + PEOPLE.replace("people", "deals") + "," + PEOPLE.replace("pg", "other");
        assertThat(read("a.jsonl", event(PUSHED_DOWN, tables)).firstInputs())
                .extracting(Input::name, Input::sites, Input::gb, Input::allowedSites)
                .containsExactly(
                        tuple("pg.crm.people", List.of("fra"), 6.0, List.of("fra")),
                        tuple("pg.crm.deals", List.of("fra"), 2.0, null));
        assertThat(read("b.jsonl", event(PUSHED_DOWN, "")).faults())
                .singleElement()
                .asString()
                .contains("Add pg.* to the catalog");
    }

    @Test
    void noSpellingOfATableLosesItsResidencyUnsaid() throws IOException {
        for (String cell :
                List.of("\"\"\"pg\"\".\"\"crm\"\".\"\"people\"\"\"", "['pg.crm.people']", "pg.crm.people$files")) {
            assertThat(read("a.csv", HEADER + "1773738000,1,1," + cell).firstInputs())
                    .extracting(Input::allowedSites)
                    .containsExactly(List.of("fra"));
        }
        assertThat(read("b.csv", HEADER + "1773738000,1,1,crm.people").notes())
                .singleElement()
                .asString()
                .contains("only the entry *", "crm.people");
        assertThatThrownBy(() -> catalog("c.csv", "name,sites,gb,allowed\nt,fra,1,fra"))
                .hasMessageContaining("Name it allowed_sites");
    }

    @Test
    void eventsFromKafkaOrInAnArchiveReadLikeBareOnes() throws IOException {
        String event = event(PUSHED_DOWN, PEOPLE);
        Path archive = folder.resolve("kafka.jsonl.gz");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(archive))) {
            out.write(("{\"eventPayload\": " + event + ", \"eventMetadata\": {}}").getBytes(StandardCharsets.UTF_8));
        }
        assertThat(Imported.of(archive, catalog("c.yaml", CATALOG), TeamsFile.NONE, folder)
                        .trace())
                .hasSize(1)
                .isEqualTo(read("bare.jsonl", event).trace());
    }

    @Test
    void aWarehousesHeaderIsReadOrItsGapsAreNamed() throws IOException {
        String header = "QUERY_ID,USER_NAME,START_TIME,END_TIME,BYTES_SCANNED,WAREHOUSE";
        String row = "\nq1,ANA,2026-03-17 09:00:00.000 -0700,2026-03-17 09:00:10.000 -0700,2500000000,W";
        assertThatThrownBy(() -> read("a.csv", header + row))
                .hasMessageContaining("line 1 of")
                .hasMessageContaining(
                        "lacks the columns cpu_s or cpu_ms; tables. Add them, or rename one of WAREHOUSE.");

        Imported all = read("b.csv", header + ",cpu_s,tables,ROLE" + row + ",40,pg.crm.deals,R");
        assertThat(all.trace().get(0).query().tenant()).isEqualTo("ANA");
        assertThat(all.firstInputs()).extracting(Input::gb, Input::cores).containsExactly(tuple(2.5, 4.0));
        assertThat(all.notes()).singleElement().asString().endsWith("not used: WAREHOUSE, ROLE");
    }

    @Test
    void aReadTakesEveryShardAndOnlyTheCopiesThatGoBackFarEnough() throws IOException {
        String rows = "1773738000,10,80,hive.web.clicks,7\n1773738001,10,80,hive.web.clicks,8\n"
                + "1773738002,10,80,hive.web.clicks,";
        List<TraceLine> trace = read("a.csv", HEADER + rows).trace();
        assertThat(trace.get(0).query().inputs())
                .extracting(Input::name, Input::sites, Input::gb, Input::cores, Input::days)
                .containsExactly(
                        tuple("hive.web.clicks#eu", List.of("fra", "lon"), 30.0, 6.0, 7),
                        tuple("hive.web.clicks#us", List.of("fra", "iad"), 10.0, 2.0, 7));
        for (TraceLine older : trace.subList(1, 3)) {
            assertThat(older.query().inputs())
                    .extracting(Input::sites)
                    .containsExactly(List.of("fra"), List.of("fra", "iad"));
        }
    }

    @Test
    void hivesPartitionsTellHowFarBackAReadGoes() throws IOException {
        String input = """
                {"catalogName": "hive", "schema": "web", "table": "clicks", "connectorInfo": \
                {"partitionIds": ["ds=2026-03-17/h=1", "ds=2026-03-15/h=2"], "truncated": false}}""";
        assertThat(read("a.jsonl", event(input, "")).firstInputs().get(0).days())
                .isEqualTo(3);
        for (String doubtful : List.of(input.replace("false", "true"), input.replace("2026-03-15", "__HIVE_DEFAULT"))) {
            assertThat(read("b.jsonl", event(doubtful, "")).firstInputs().get(0).days())
                    .isNull();
        }
    }

    @Test
    void aCatalogReadsAlikeAsCsvAndRefusesWhatCannotBe() throws IOException {
        Catalog sheet = catalog("c.csv", """
                table;shard;sites;gb;allowed sites;days;GB per day;day column;copies
                pg.crm.people;;fra;3;fra
                pg.crm.deals;;fra;1
                hive.web.clicks;eu;fra;30;fra lon;;;ds;lon:7
                hive.web.clicks;us;iad;10;;90;5,0;ds;fra:90
                *;;iad;500
                """);
        assertThat(sheet.tables()).isEqualTo(catalog("c.yaml", CATALOG).tables());
        assertThat(sheet.copies()).isEqualTo(catalog("c.yaml", CATALOG).copies());
        assertThatThrownBy(() -> catalog("c.yaml", CATALOG.replace("site: lon", "site: iad")))
                .hasMessageContaining("outside its allowed_sites");
        assertThatThrownBy(() -> catalog("c.yaml", CATALOG.replace("#eu", ""))).hasMessageContaining("table#shard");
        assertThatThrownBy(() -> catalog("c.yaml", CATALOG.replace("shard: us,", "")))
                .hasMessageContaining("repeats 'hive.web.clicks'");
    }

    @Test
    void usersBecomeTheirTeams() throws IOException {
        Path log = write("a.csv", HEADER + "1773738000,1,1,pg.crm.deals,,ANA\n1773738001,1,1,pg.crm.deals,,cy");
        for (Path file :
                List.of(write("t.yaml", "teams: {finance: [ana, ben]}"), write("t.csv", "Team,User\nfinance,ana"))) {
            Imported all = Imported.of(log, catalog("c.yaml", CATALOG), TeamsFile.read(file, Spelling.LEARNED), folder);
            assertThat(all.trace()).extracting(line -> line.query().tenant()).containsExactly("finance", "cy");
            assertThat(all.trace().get(0).query().labels()).containsEntry("user", "ANA");
            assertThat(all.notes()).containsExactly("Users who are in no team: cy");
        }
        assertThatThrownBy(() -> TeamsFile.read(write("t.yaml", "teams: {a: [ana], b: [Ana]}"), Spelling.LEARNED))
                .hasMessageContaining("Keep one");
    }

    private static String event(String inputs, String tables) {
        return """
                {"metadata": {"queryId": "q", "tables": [%s]}, "statistics": {"cpuTime": 8}, \
                "ioMetadata": {"inputs": [%s]}, "createTime": "2026-03-17T09:00:00Z", \
                "executionStartTime": "2026-03-17T09:00:00Z", "endTime": "2026-03-17T09:00:02Z"}""".formatted(tables, inputs);
    }

    @Test
    void aDoubtfulSizeHasARemedyThatNeedsNoOption() throws IOException {
        assertThatThrownBy(() -> catalog("c.csv", "name;sites;gb\nhive.web.x;fra;1.500\n"))
                .hasMessageContaining("Write it as 1.5 or 1500,");
        assertThat(catalog("c.csv", "name;sites;gb\nhive.web.x;fra;1.5\n").tables())
                .hasSize(1);
    }

    private Imported read(String name, String text) throws IOException {
        return Imported.of(write(name, text), catalog("c.yaml", CATALOG), TeamsFile.NONE, folder);
    }

    private Catalog catalog(String name, String text) throws IOException {
        return CatalogFile.read(write(name, text), Spelling.LEARNED);
    }

    private Path write(String name, String text) throws IOException {
        return Files.writeString(folder.resolve(name), text);
    }
}
