package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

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

    private static int run(Object... args) {
        return Tollgate.commandLine()
                .execute(Stream.of(args).map(Object::toString).toArray(String[]::new));
    }
}
