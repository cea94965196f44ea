package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.formats.TraceReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The way from a user's log to a report, on the examples that the docs use. */
class OwnLogTest {
    private static final Path EXAMPLES = Path.of("../../examples/import");
    private static final Path CATALOG = EXAMPLES.resolve("catalog.yaml");
    private static final Path TOPOLOGY = EXAMPLES.resolve("topology.yaml");

    @TempDir
    Path folder;

    @Test
    void anImportedLogReplaysIntoAReport() throws IOException {
        Path trace = folder.resolve("trace.jsonl");
        Path out = folder.resolve("decisions.jsonl");
        Path report = folder.resolve("report.html");
        assertThat(run("import", EXAMPLES.resolve("queries.csv"), "--catalog", CATALOG, "--out", trace))
                .isZero();
        assertThat(run("replay", "--topology", TOPOLOGY, "--trace", trace, "--out", out, "--report", report))
                .isZero();
        assertThat(Files.readAllLines(out)).hasSize(7);
        assertThat(Files.readString(report)).contains("\"name\":\"cheapest\"", "\"offered_value\":7.0", "Zoë's team");
    }

    @Test
    void aBadRowOrAClashOfNamesOverwritesNothing() throws IOException {
        String text = Files.readString(EXAMPLES.resolve("queries.csv")).replace("45.5", "soon");
        Path log = Files.writeString(folder.resolve("log.csv"), text);
        Path trace = Files.writeString(folder.resolve("trace.jsonl"), "earlier");
        assertThat(run("import", log, "--catalog", CATALOG, "--out", trace)).isEqualTo(2);
        assertThat(trace).hasContent("earlier");
        assertThat(run("import", log, "--catalog", CATALOG, "--out", log, "--skip-bad-rows"))
                .isEqualTo(2);
        assertThat(Files.readString(log)).isEqualTo(text);
        assertThat(run("import", log, "--catalog", CATALOG, "--out", trace, "--skip-bad-rows"))
                .isZero();
        assertThat(Files.readAllLines(trace)).hasSize(6);
    }

    @Test
    void aUserIsFoundHoweverItsAccentsAreStored() throws IOException {
        String text = Files.readString(EXAMPLES.resolve("queries.csv")).replace("tenant", "user");
        Path log = Files.writeString(folder.resolve("log.csv"), text);
        Path teams = Files.writeString(folder.resolve("teams.csv"), "user,team\nZoe\u0308's team,research\n");
        Path trace = folder.resolve("trace.jsonl");
        assertThat(run("import", log, "--catalog", CATALOG, "--teams", teams, "--out", trace))
                .isZero();
        assertThat(Files.readString(trace)).contains("\"tenant\":\"research\"");
    }

    @Test
    void aTracesTimeMayHaveASpaceAndAnOffsetButMustHaveAZone() throws IOException {
        String line = "{\"at_s\": 60, \"runs_s\": 1, \"time\": \"1970-01-02 01:01:00%s\", \"query\": {\"id\": \"q\","
                + " \"duration_s\": 1, \"inputs\": [{\"sites\": [\"fra\"], \"gb\": 1, \"cores\": 1}]}}";
        Path trace = Files.writeString(folder.resolve("trace.jsonl"), line.formatted("+01:00"));
        assertThat(TraceReader.readAll(trace).get(0).originS()).isEqualTo(86_400);
        Files.writeString(trace, line.formatted(""));
        assertThatThrownBy(() -> TraceReader.readAll(trace)).hasMessageContaining("a zone");
    }

    private static int run(Object... args) {
        return Tollgate.commandLine()
                .execute(Stream.of(args).map(Object::toString).toArray(String[]::new));
    }
}
