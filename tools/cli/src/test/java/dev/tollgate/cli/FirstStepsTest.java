package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Documents;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** What a new user meets first: the help and the examples. */
class FirstStepsTest {
    private static final Path EXAMPLES = Path.of("../../examples");

    @Test
    void helpShowsRealDefaultsAndNoJavaNames() {
        CommandLine root = Tollgate.commandLine();
        assertThat(root.getSubcommands().get("simulate").getUsageMessage()).contains("Default: 1000");
        root.getSubcommands().values().forEach(FirstStepsTest::checkHelp);
    }

    @Test
    void theExampleQueryNamesTheExampleSites() throws IOException {
        Topology topology = Documents.read(EXAMPLES.resolve("topology.yaml"), Topology.class);
        Query query = Documents.read(EXAMPLES.resolve("query.yaml"), Query.class);
        assertThat(topology.sites())
                .map(Site::name)
                .containsAll(query.inputs().get(0).sites());
    }

    @Test
    void theExampleLogBecomesAReportWithNoFileOfDecisions(@TempDir Path folder) {
        Path example = EXAMPLES.resolve("import");
        String trace = folder.resolve("trace.jsonl").toString();
        succeed("import", example + "/queries.csv", "--catalog", example + "/catalog.yaml", "--out", trace);
        succeed("replay", "--topology", example + "/topology.yaml", "--trace", trace, "--report", folder + "/r.html");
        assertThat(folder.toFile().list()).containsExactlyInAnyOrder("trace.jsonl", "r.html");
        assertThat(folder.resolve("r.html")).content().contains("finance");
    }

    private static void checkHelp(CommandLine command) {
        assertThat(command.getUsageMessage())
                .doesNotContainPattern("(?m)^ *Default: *(\\[])? *$")
                .doesNotContain("=<");
        command.getSubcommands().values().forEach(FirstStepsTest::checkHelp);
    }

    private static void succeed(String... args) {
        assertThat(Tollgate.commandLine().execute(args)).isZero();
    }
}
