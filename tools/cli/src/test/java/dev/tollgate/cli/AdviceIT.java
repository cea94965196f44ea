package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Json;
import dev.tollgate.formats.TraceReader;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The walk of docs/advice.md on a real cluster: from its history to advice, a new catalog and fewer refusals. */
class AdviceIT {
    private static final int QUERIES = 60;

    @TempDir
    Path folder;

    @Test
    @Timeout(400)
    void refusalsFallOnceTheAdvisedCopiesAreInTheCatalog() throws Exception {
        Files.writeString(folder.resolve("catalog.yaml"), "tables: [{name: t, sites: [a], gb: 1, gb_per_day: 10}]");
        Files.write(
                folder.resolve("trace.jsonl"),
                IntStream.range(0, QUERIES).mapToObj(AdviceIT::line).toList());
        try (LocalCluster cluster = LocalCluster.up(
                folder.resolve("cluster"), Options.of(Launch.THREE_SITES).withWan(false))) {
            assertThat(rejected("catalog.yaml")).isGreaterThan(QUERIES / 2);
            Instant between = Instant.now();

            Launch.onCluster(
                            folder,
                            "advise",
                            "--catalog=catalog.yaml",
                            "--disk-gb=100",
                            "--out=advice.json",
                            "--catalog-out=new.yaml")
                    .expect(0);
            assertThat(Documents.read(folder.resolve("new.yaml"), Catalog.class).copiesOf("t"))
                    .anyMatch(copy -> copy.site().equals("c") && copy.days() == 7);
            assertThat(rejected("new.yaml")).isLessThan(QUERIES / 10);

            Launch.onCluster(folder, "history", "--from=" + between, "--out=later.jsonl")
                    .expect(0);
            assertThat(TraceReader.readAll(folder.resolve("later.jsonl")))
                    .hasSize(QUERIES)
                    .allMatch(line -> line.query().inputs().get(0).sites().contains("c"));

            Instant beforeResize = Instant.now();
            submit("id: small@a");
            submit("id: large@a, replaces: small@a");
            Launch.onCluster(folder, "history", "--from=" + beforeResize, "--out=resized.jsonl")
                    .expect(0);
            assertThat(TraceReader.readAll(folder.resolve("resized.jsonl")))
                    .extracting(line -> line.query().id(), line -> line.query().replaces())
                    .containsExactly(tuple("small@a", null), tuple("large@a", "small@a"));
        }
    }

    private void submit(String fields) throws Exception {
        Files.writeString(
                folder.resolve("query.yaml"),
                "{" + fields
                        + ", duration_s: 60, lease_s: 600, max_wait_s: 60, inputs: [{sites: [a], gb: 0, cores: 1}]}");
        Launch.onCluster(folder, "submit", "query.yaml").expect(0);
    }

    private int rejected(String catalog) throws Exception {
        Launch.onCluster(folder, "load", "--trace=trace.jsonl", "--catalog", catalog, "--report=load.json")
                .expect(0);
        return Documents.read(folder.resolve("load.json"), JsonNode.class)
                .get("rejected")
                .asInt();
    }

    /** Each needs 4 Gbit/s from a to c, for which the links have 20. */
    private static String line(int index) {
        Input input = new Input("t", List.of("a"), 1, 0.1, 0, true, null, null, 7);
        Query query = Query.builder("q" + index, 2, List.of(input))
                .tenant("t")
                .computeSites(List.of("c"))
                .build();
        return Json.text(new TraceLine(index / 20.0, 2, query));
    }
}
