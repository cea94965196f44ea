package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.audit.Outage;
import dev.tollgate.client.ClientClock;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Event;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands load and audit, against a real cluster that the trace overfills. */
@Timeout(180)
class LoadIT {
    private static final int PER_SECOND = 50;

    @TempDir
    static Path folder;

    private static LocalCluster cluster;

    @BeforeAll
    @Timeout(300)
    static void start() throws Exception {
        cluster = LocalCluster.up(
                folder.resolve("cluster"), Options.of(Launch.THREE_SITES).withWan(false));
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aTraceRunsTwiceAndItsRecordsPassTogetherButNotWithAFalseOutage() throws Exception {
        Instant before = ClientClock.now().minusSeconds(60);
        load("twice", "--seconds", 3, "--record", "one.jsonl", "--abandon-percent", 10)
                .expect(0);
        JsonNode first = report("twice");
        load("twice", "--seconds", 3, "--record", "two.jsonl").expect(0);
        JsonNode second = report("twice");
        for (JsonNode report : List.of(first, second)) {
            assertThat(report.get("admitted").asInt() + report.get("rejected").asInt())
                    .isEqualTo(3 * PER_SECOND);
            assertThat(report.get("admitted").asInt()).isPositive();
            assertThat(report.at("/wait_ms/p99").asDouble()).isPositive();
            assertThat(report.at("/audit/checked/still_held").asInt(-1)).isZero();
        }
        assertThat(first.at("/audit/checked/expired").asInt()).isPositive();
        assertThat(first.get("ids_tagged").asInt()).isZero();
        assertThat(second.get("ids_tagged").asInt()).isEqualTo(3 * PER_SECOND);

        tollgate("audit", "one.jsonl", "two.jsonl", "--clock-skew-ms", 50).expect(0);
        Documents.write(folder.resolve("outages.json"), List.of(Outage.ofSite("a", before, before.plusSeconds(3600))));
        assertThat(tollgate("audit", "one.jsonl", "--outages", "outages.json").expect(1))
                .containsPattern("4\\. .* BROKEN");
    }

    @Test
    void aPausedNodeCostsNoDecisionAndAnInterruptLeavesNothingHeld() throws Exception {
        Launch load = load("paused");
        load.awaitOutput(" 5 s:");
        String preferred = cluster.nodes().at("c").get(0).name();
        cluster.pause(preferred);
        try {
            load.awaitOutput(" 10 s:");
        } finally {
            cluster.resume(preferred);
        }
        load.process.destroy();
        load.expect(143);
        JsonNode report = report("paused");
        assertThat(report.get("sent").asInt()).isBetween(9 * PER_SECOND, 59 * PER_SECOND);
        assertThat(Stream.of("/failed", "/violations", "/audit/checked/still_held"))
                .allMatch(figure -> report.at(figure).asInt(-1) == 0);
    }

    /** The floor is about 1%, at which the query would need 100 s. The site's spare is half of what it wants. */
    @Test
    void aQueryWithADeadlineRunsOnSpareForAsLongAsItsSpeedsImply() throws Exception {
        try (TollgateClient client = TollgateClient.connect(
                ClientOptions.of(cluster.nodes().at("a").get(0).url()))) {
            for (int run = 0; run < 10; run++) {
                client.submit(patientAtA("past" + run, 1)).join();
                client.complete("past" + run + "@a", new Actual(null, null).withFullSpeedS(1))
                        .join();
            }
            client.submit(patientAtA("half", 50).withFinishWithinS(null).withLeaseS(170))
                    .join();
            Files.writeString(folder.resolve("spare.jsonl"), Json.text(new TraceLine(0, 1, patientAtA("slowed", 100))));
            tollgate("load", "--trace", "spare.jsonl", "--report", "spare.json", "--drain", 60)
                    .expect(0);
            client.complete("half@a", null).join();

            assertThat(report("spare").at("/deadlines/outcomes/on_time").asInt())
                    .isEqualTo(1);
            String cell = cluster.charter().cells().get(0).name();
            long last = client.capacity().join().cells().get(0).seq();
            List<Instant> times = client.events(cell, Math.max(0, last - 100)).join().stream()
                    .filter(event -> Json.text(event).contains("slowed@a"))
                    .map(Event::time)
                    .toList();
            assertThat(Duration.between(times.get(0), times.get(1))).isGreaterThan(Duration.ofMillis(1900));
        }
    }

    private static Query patientAtA(String id, double cores) {
        Input input = new Input("", List.of("a"), 0, cores, 0, true, null, List.of("a"));
        return Query.of(id + "@a", 1, List.of(input))
                .withTenant("patient")
                .withValue(1e9)
                .withMaxWaitS(60)
                .withFinishWithinS(100.0);
    }

    @Test
    void aTraceOfUnixTimesStartsAtOnce() throws Exception {
        Files.write(
                folder.resolve("unix.jsonl"),
                Stream.of(0, 1, 5)
                        .map(s -> Json.text(new TraceLine(
                                1.79e9 + s, 0, Query.of("unix" + s + "@a", 4, List.of(Input.of(List.of("a"), 0, 1))))))
                        .toList());
        tollgate("load", "--trace", "unix.jsonl", "--report", "unix.json", "--seconds", 3)
                .expect(0);
        assertThat(report("unix").get("sent").asInt()).isEqualTo(2);
    }

    private static Launch load(String name, Object... options) throws IOException {
        Random random = new Random(1);
        Files.write(
                folder.resolve(name + ".jsonl"),
                IntStream.range(0, 60 * PER_SECOND)
                        .mapToObj(i -> {
                            String site = List.of("a", "b", "c").get(random.nextInt(3));
                            Query query = Query.of(
                                    name + i + "@" + site,
                                    4,
                                    List.of(Input.of(List.of(site), 0.1, 1 + random.nextInt(8))));
                            return Json.text(
                                    new TraceLine((double) i / PER_SECOND, random.nextDouble(8), query.withLeaseS(5)));
                        })
                        .toList());
        Stream<Object> usual = Stream.of("--trace", name + ".jsonl", "--report", name + ".json");
        return tollgate("load", Stream.concat(usual, Stream.of(options)).toArray());
    }

    private static JsonNode report(String name) throws IOException {
        return Json.STRICT.readTree(folder.resolve(name + ".json").toFile());
    }

    private static Launch tollgate(String command, Object... arguments) throws IOException {
        return Launch.tollgate(
                folder,
                Stream.concat(Stream.of(command, "--dir", "cluster"), Stream.of(arguments))
                        .toArray());
    }
}
