package dev.tollgate.simulation;

import static dev.tollgate.simulation.ThreeContinents.TOPOLOGY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Json;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Input;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.DecisionFile;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import dev.tollgate.replay.ReplaySummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayTest implements ReplayObserver {
    private static final ReplayOptions CHEAPEST = ReplayOptions.of(Policies.named("cheapest"));

    private final Map<String, Double> admittedAtS = new LinkedHashMap<>();

    @TempDir
    Path folder;

    @Override
    public void decided(TraceLine line, Decision decision, double atS) {
        if (decision instanceof Decision.Admission) {
            admittedAtS.put(decision.id(), atS);
        }
    }

    /** It needs the whole of na0, and can run nowhere else. */
    private static Query whole(String id) {
        return Query.of(id, 10, List.of(new Input("", List.of("na0"), 1, 320, 0, true, null, List.of("na0"))));
    }

    private ReplaySummary replay(ReplayOptions options, TraceLine... trace) {
        return Replay.run(TOPOLOGY, List.of(trace), options, this);
    }

    /** A trace that was saved from a cluster has its holders' names. */
    @Test
    void aQueryWithAHoldersNameFreesItsRoomWhenItEnds() {
        Query named = Holder.named(whole("first@na0").withLeaseS(600), "job");
        replay(CHEAPEST, new TraceLine(0, 10, named), new TraceLine(12, 10, whole("second@na0")));
        assertThat(admittedAtS).containsKeys("first@na0", "second@na0");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 12})
    void aQueryHoldsItsRoomForItsRunningTimeThoughItsLeaseIsShort(int cells) {
        ReplaySummary summary = replay(
                CHEAPEST.withCells(cells),
                new TraceLine(0, 100, whole("first@ap2").withLeaseS(2)),
                new TraceLine(99, 1, whole("early@eu0")),
                new TraceLine(99, 1, whole("patient@eu3").withMaxWaitS(60)));
        assertThat(admittedAtS).containsOnlyKeys("first@ap2", "patient@eu3");
        assertThat(admittedAtS.get("patient@eu3") - admittedAtS.get("first@ap2"))
                .isBetween(100.0, 102.0);
        assertThat(summary.leasesLost()).isZero();
        assertThat(summary.refusedPercent()).isCloseTo(100.0 / 3, within(1e-9));
        assertThat(summary.workPercent()).isCloseTo(100.0 * 101 / 102, within(1e-9));
        assertThat(summary.reasons()).isEqualTo(Map.of("no_capacity", 1L));
    }

    @Test
    void aDecisionTakesTheTripTheProbeAndTheCommit() {
        Query near = Query.of("near@na0", 10, List.of(Input.of(List.of("na0"), 1, 1)));
        Query far = Query.of("far@na2", 10, List.of(Input.of(List.of("na2"), 1, 1)));
        replay(CHEAPEST, new TraceLine(0, 1, near), new TraceLine(10, 1, far));
        assertThat(admittedAtS.get("near@na0")).isCloseTo(0.021, within(0.008));
        assertThat(admittedAtS.get("far@na2") - 10).isCloseTo(0.020 + 0.040 + 0.021, within(0.008));
    }

    @Test
    void aQueryWaitsPastTheTimeoutOfOneSubmitAndThroughAFailover() {
        ReplaySummary summary = replay(
                CHEAPEST.withFailoverAtS(20),
                new TraceLine(0, 50, whole("first@na0")),
                new TraceLine(1, 1, whole("patient@na0").withMaxWaitS(100)),
                new TraceLine(20.5, 1, Query.of("late@eu0", 1, List.of(Input.of(List.of("eu0"), 1, 1)))));
        assertThat(admittedAtS.get("late@eu0")).isBetween(22.0, 22.5);
        assertThat(admittedAtS.get("patient@na0")).isBetween(50.0, 50.5);
        assertThat(summary.leasesLost()).isZero();
    }

    @Test
    void aNewLeaderLetsCompletionsLandBeforeItRefuses() {
        replay(
                CHEAPEST.withFailoverAtS(20),
                new TraceLine(0, 22.3, whole("first@na0")),
                new TraceLine(21, 50, whole("held-up@na0")),
                new TraceLine(21.5, 50, whole("one-too-many@na0")),
                new TraceLine(25, 1, whole("later@na0")));
        assertThat(admittedAtS).hasSize(2).doesNotContainKey("later@na0");
    }

    @Test
    void timesMayBeDatesAndFarApart() {
        replay(CHEAPEST, new TraceLine(1.7e9, 5, whole("a@na0")), new TraceLine(1.8e9, 1e9, whole("b@na0")));
        assertThat(admittedAtS.get("a@na0") - 1.7e9).isBetween(0.0, 0.1);
        assertThat(admittedAtS.get("b@na0") - 1.8e9).isBetween(0.0, 0.1);
    }

    @Test
    void sitesThatNoLinkJoinsStillDecide() {
        Topology apart = new Topology(List.of(new Site("na0", "na", 10, 32), new Site("eu0", "eu", 1, 1)), List.of());
        Replay.run(apart, List.of(new TraceLine(0, 1, whole("q@eu0"))), CHEAPEST, this);
        assertThat(admittedAtS).containsOnlyKeys("q@eu0");
    }

    @Test
    void samplesShowWhatIsReservedAndChangeNoDecision() {
        List<TraceLine> trace = IntStream.range(0, 200)
                .mapToObj(i -> new TraceLine(
                        i * 0.1, 5, Query.of("q" + i, 5, List.of(Input.of(List.of("na0"), 1 + i % 7, 20 + i % 50)))))
                .toList();
        List<Long> reserved = new ArrayList<>();
        ReplayOptions options = ReplayOptions.of(Policies.named(Policies.DEFAULT));
        ReplaySummary sampled = Replay.run(TOPOLOGY, trace, options, new ReplayObserver() {
            @Override
            public double samplePeriodS() {
                return 1;
            }

            @Override
            public void sampled(double atS, CapacityView view) {
                reserved.add(view.resources().get(0).reserved());
            }
        });
        assertThat(reserved).hasSizeBetween(19, 21).allMatch(millicores -> millicores > 0 && millicores <= 320_000);
        assertThat(sampled).isEqualTo(Replay.run(TOPOLOGY, trace, options, ReplayObserver.NONE));
    }

    @Test
    void theFileHasOneDecisionALine() throws IOException {
        Path out = replayFile(whole("a@na0"), whole("b@na0"));
        List<JsonNode> lines = new ArrayList<>();
        for (String line : Files.readAllLines(out)) {
            lines.add(Json.STRICT.readTree(line));
        }
        assertThat(lines)
                .extracting(line -> line.get("decision").asText())
                .containsExactlyInAnyOrder("admit", "reject");
        assertThat(lines).allMatch(line -> line.get("at_s").asDouble() > 0 && line.has("id"));
    }

    @Test
    void aBadLineIsNamedAndTheEarlierOutputIsKept() throws IOException {
        Path out = Files.writeString(folder.resolve("out.jsonl"), "earlier");
        assertThatThrownBy(() -> replayFile(whole("a"), whole("b"), whole("a")))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("query.id", "'a'", "line 3");
        assertThatThrownBy(() -> replayFile(whole("a"), whole("b@mars")))
                .hasMessageContainingAll("query.id", "mars", "line 2");
        assertThatThrownBy(() -> replayFile(Query.of("a", 1, List.of(Input.of(List.of("mars"), 1, 1)))))
                .hasMessageContainingAll("query.inputs[0].sites", "mars", "line 1");
        assertThat(out).hasContent("earlier");
        assertThat(folder.toFile().list()).containsExactlyInAnyOrder("out.jsonl", "trace.jsonl");
    }

    private Path replayFile(Query... queries) throws IOException {
        Path trace = Files.write(
                folder.resolve("trace.jsonl"),
                Stream.of(queries)
                        .map(query -> Json.text(new TraceLine(0, 5, query)))
                        .toList());
        Path out = folder.resolve("out.jsonl");
        try (DecisionFile file = new DecisionFile(out)) {
            Replay.run(TOPOLOGY, trace, CHEAPEST, file);
            file.finish();
        }
        return out;
    }
}
