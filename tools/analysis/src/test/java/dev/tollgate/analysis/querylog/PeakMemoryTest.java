package dev.tollgate.analysis.querylog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeakMemoryTest {
    private static final String CSV =
            "start,duration_s,cpu_s,tables,Peak memory (bytes)\n2026-01-01T00:00:00Z,10,40,t,6000000000\n";
    private static final String TRINO = """
            {"metadata": {"queryId": "q"}, "createTime": 1800000000, "executionStartTime": 1800000000, "endTime": 1800000010, \
            "statistics": {"cpuTime": 40, "peakUserMemoryBytes": 6000000000}, \
            "ioMetadata": {"inputs": [{"catalogName": "c", "schema": "s", "table": "t", "physicalInputBytes": 1}]}}
            """;

    @ParameterizedTest
    @ValueSource(strings = {"log.csv", "log.jsonl"})
    void memoryIsTakenOnlyForAnEstateThatHasIt(String name, @TempDir Path folder) throws IOException {
        Path log = Files.writeString(folder.resolve(name), name.endsWith("csv") ? CSV : TRINO);
        Site site = new Site("fra", "eu", 1, 8);

        assertThat(asked(log, site, folder)).isEmpty();
        assertThat(asked(log, site.withResources(Map.of("memory_gb", 64.0)), folder))
                .isEqualTo(Map.of("memory_gb", 6.0));
    }

    private static Map<String, Double> asked(Path log, Site site, Path folder) throws IOException {
        Catalog catalog = CatalogFile.read(
                Files.writeString(folder.resolve("catalog.csv"), "table,sites,gb\n*,fra,1\n"), Spelling.LEARNED);
        Estate estate = Estate.of(new Topology(List.of(site), List.of()));
        Imported imported = Imported.of(log, Spelling.LEARNED, catalog, TeamsFile.NONE, estate, folder);
        assertThat(imported.faults()).isEmpty();
        return imported.firstInputs().get(0).resources();
    }
}
