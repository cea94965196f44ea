package dev.tollgate.analysis.querylog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tollgate.formats.Documents;
import dev.tollgate.formats.TraceReader;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import dev.tollgate.replay.ReplaySummary;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryImportTest {
    private static final Instant START = Instant.parse("2026-03-17T09:00:00Z");
    private static final Estate WIDE = parse("""
            sites:
              - {name: a, region: r, servers: 1, cores_per_server: 1}
              - {name: b, region: r, servers: 1, cores_per_server: 1}
              - {name: c, region: r, servers: 1, cores_per_server: 1}
              - {name: d, region: far, servers: 1, cores_per_server: 1}
            links:
              - {a: a, b: b, gbps: 1, usd_per_gb: 0, rtt_ms: 30}
              - {a: a, b: c, gbps: 1, usd_per_gb: 0, rtt_ms: 30}
              - {a: b, b: c, gbps: 1, usd_per_gb: 0, rtt_ms: 30}
              - {a: a, b: d, gbps: 1, usd_per_gb: 0, rtt_ms: 90}
            """);

    private Chronology chronology = Chronology.NONE;

    @TempDir
    Path folder;

    @Test
    void aSlowedQueryRunsForItsWorkAndNotItsTimeOnTheClock() throws IOException {
        List<TraceLine> trace = trace(
                admitAt(0.25, 0, query("told", "t", 1)),
                admitAt(0.25, 1, query("metered", "t", 2)),
                admitAt(0, 2, query("heedless", "t", 1)),
                release(10, "heedless"),
                new Event.Release(
                        0, START.plusSeconds(20), "told", Lease.State.COMPLETED, new Actual(null, null, null, 5.0)),
                release(21, "metered"),
                admit(22, query("other", "t", 1)),
                release(23, "other"),
                new Event.Spare(0, START.plusSeconds(24), "metered", "a", 6));

        assertThat(trace).extracting(line -> Math.rint(line.runsS())).containsExactly(5.0, 8.0, 8.0, 1.0);
    }

    @Test
    void aQueryThatWasStoppedNeedsMoreThanItHad() throws IOException {
        List<TraceLine> trace = trace(
                admitAt(0, 0, query("preempted", "t", 1)),
                admitAt(0, 1, query("gaveUp", "t", 1)),
                admit(2, query("cut", "t", 1).withTenant("brief")),
                admit(3, query("cancelled", "t", 1)),
                new Event.Spare(0, START.plusSeconds(4), "preempted", "a", 4),
                new Event.Release(0, START.plusSeconds(4), "preempted", Lease.State.CANCELLED, null),
                new Event.Release(0, START.plusSeconds(5), "cancelled", Lease.State.CANCELLED, null),
                new Event.Preempt(0, START.plusSeconds(5), "preempted", "reclaimed", "a"),
                new Event.Release(0, START.plusSeconds(6), "gaveUp", Lease.State.CANCELLED, null),
                new Event.Release(0, START.plusSeconds(32), "cut", Lease.State.EXPIRED, null));

        assertThat(trace).extracting(line -> Math.rint(line.runsS())).containsExactly(10.0, 10.0, 32.0, 2.0);
    }

    @Test
    void aQueryThatWaitedOutItsDeadlineIsRefusedAgainUnlessThereIsRoom() throws IOException {
        Event late = reject(21, query("q", "t", 1).withFinishWithinS(30.0));

        ReplaySummary full = replay(estate(20), trace(admit(0, query("first", "t", 1)), late, release(30, "first")));

        assertThat(full.admitted()).isEqualTo(1);
        assertThat(full.missed()).isEqualTo(1);
        assertThat(replay(estate(20), trace(late)).missed()).isZero();
    }

    @Test
    void aQueryThatWasAdmittedAfterAWaitKeepsOnlyTheRestOfItsDeadline() throws IOException {
        Event.Admit plain = (Event.Admit) admitAt(0.5, 40, query("q", "t", 1).withFinishWithinS(60.0));
        Event admit = new Event.Admit(0, plain.time(), "q", plain.query(), plain.decision(), null, null, null, 40.0);
        TraceLine line = trace(admit, release(60, "q")).get(0);

        assertThat(line.withWaitLeft(estate(20)).query().finishWithinS()).isLessThan(21);
    }

    @Test
    void aResizedQueryHasEachOfItsSizesInTurn() throws IOException {
        List<TraceLine> trace = trace(
                admit(0, query("small", "t", 1)),
                admit(1, query("other", "t", 3)),
                release(2, "small"),
                admit(2, query("large", "t", 50).withReplaces("small")),
                reject(5, query("huge", "t", 900).withReplaces("large")),
                release(6, "other"),
                release(40, "large"),
                admit(40, query("last", "t", 2).withReplaces("large")),
                release(45, "last"),
                release(50, "fromBefore"),
                admit(50, query("itsRest", "t", 2).withReplaces("fromBefore")),
                reject(60, query("refused", "t", 7)));
        assertThat(trace)
                .extracting(
                        line -> line.query().id(),
                        line -> Math.rint(line.atS() * 1000) / 1000,
                        line -> Math.rint(line.runsS() * 1000) / 1000,
                        line -> line.query().cores())
                .containsExactly(
                        tuple("small", 0.0, 4.0, 1.0),
                        tuple("other", 1.0, 4.995, 3.0),
                        tuple("large", 2.0, 40.0, 50.0),
                        tuple("huge", 5.0, 37.0, 900.0),
                        tuple("last", 40.0, 4.995, 2.0),
                        tuple("itsRest", 50.0, 49.995, 2.0),
                        tuple("refused", 60.0, 10.0, 7.0));
        assertThat(trace)
                .extracting(line -> line.query().replaces())
                .containsExactly(null, null, "small", "large", "large", null, null);
    }

    @Test
    void aRefusedQueryHasUsedUpItsOwnWaitOrItsTenants() throws IOException {
        assertThat(trace(
                        reject(0, query("own", "t", 1).withMaxWaitS(20)),
                        reject(1, query("tenants", "t", 1).withTenant("patient"))))
                .extracting(line -> line.withWaitLeft(estate(20)).query().maxWaitS())
                .containsExactly(0.001, 0.001);
    }

    @Test
    void aSparkStatementKeepsItsReadsThoughItsRestOnlyFetches() throws IOException {
        Map<String, String> spark = Map.of("engine", "spark");
        List<TraceLine> trace = trace(
                admit(0, query("scan", "orders#0", 4).withLabels(spark)),
                release(1, "scan"),
                admit(1, query("rest", "output#0", 0).withLabels(spark).withReplaces("scan")));
        assertThat(trace)
                .extracting(line -> line.query().inputs().get(0).name(), TraceLine::runsS)
                .containsExactly(tuple("orders#0", 3.0), tuple("output#0", 98.995));
    }

    @Test
    void anIdThatNumbersItsCellStaysDistinctAndNeedsNoSuchCell() throws IOException {
        assertThat(trace(reject(0, query("q@a:1", "t", 1)), reject(1, query("q@a", "t", 1))))
                .extracting(line -> line.query().id())
                .containsExactly("q=1@a", "q@a");
    }

    @Test
    void theLongestIdsThatNumberTheirCellsStayValidAndDistinct() throws IOException {
        String key = "team:" + "k".repeat(195);
        assertThat(trace(
                        reject(0, query(key + "@a:1", "t", 1)),
                        reject(1, query(key + "@a:2", "t", 1)),
                        reject(2, query(key + "@a", "t", 1))))
                .extracting(line -> line.query().id())
                .hasSize(3)
                .doesNotHaveDuplicates()
                .allMatch(id -> id.startsWith("team:") && id.endsWith("@a"));
    }

    @Test
    void aRefusedQueryThatHadNoWaitMayStillBeGivenADefault() throws IOException {
        assertThat(trace(reject(0, query("q", "t", 1))).get(0).query().maxWaitS())
                .isZero();
    }

    @Test
    void aRefusedQueryGetsTheRestOfALongerDefaultWait() throws IOException {
        Query refused = trace(reject(0, query("q", "t", 1).withTenant("patient")))
                .get(0)
                .withWaitLeft(estate(60))
                .query();

        assertThat(estate(60).rulesOf("patient").maxWaitS(refused)).isEqualTo(40);
    }

    @Test
    void aReplayGivesOnlyWhatIsLeftOfAWait() throws IOException {
        List<TraceLine> trace = trace(
                admit(0, query("first", "t", 1)),
                reject(21, query("q", "t", 1).withTenant("patient")),
                release(30, "first"));

        assertThat(replay(estate(20), trace).admitted()).isEqualTo(1);
        assertThat(replay(estate(25), trace).admitted()).isEqualTo(1);
        assertThat(replay(estate(60), trace).admitted()).isEqualTo(2);
    }

    @Test
    void theResizeOfAnEarlierQueryHasItsCoresAndTheDataThatItWasBilledFor() throws IOException {
        Query grown = query("grown", "t", 2).withReplaces("fromBefore");
        Placement placement = new Placement(List.of(), new Placement.Reserved(Map.of(), Map.of()), 8);
        Query line = trace(new Event.Admit(
                        0, START, "grown", grown, new Decision.Admission("grown", placement, 0, 1), 6.0, null, null))
                .get(0)
                .query();

        assertThat(line.replaces()).isNull();
        assertThat(line.inputs()).extracting(Input::cores, Input::gb).containsExactly(tuple(2.0, 0.25));
    }

    @Test
    void aRefusedGrowthIsRefusedAgainUnlessThereIsMoreRoom() throws IOException {
        List<TraceLine> trace = trace(
                admit(0, query("small", "t", 1)),
                reject(3, query("first", "t", 3).withReplaces("small")),
                reject(5, query("second", "t", 2).withReplaces("small")),
                release(6, "small"));

        assertThat(trace).extracting(line -> line.query().id()).containsExactly("small", "first", "second");
        assertThat(replay(estate(20), trace).admitted()).isEqualTo(1);
        assertThat(replay(withCores(2), trace).admitted()).isEqualTo(2);
        assertThat(replay(withCores(3), trace).admitted()).isEqualTo(3);
    }

    @Test
    void aLineGoesOnFromWhicheverRefusedResizeAReplayAdmits() throws IOException {
        List<TraceLine> trace = trace(
                admit(0, query("small", "t", 1)),
                reject(3, query("first", "t", 2).withReplaces("small")),
                reject(3, query("second", "t", 4).withReplaces("small")),
                reject(30, query("third", "t", 3).withReplaces("small")),
                release(60, "small"),
                admit(60, query("moved", "t", 1).withReplaces("small")),
                release(62, "moved"),
                admit(62, query("last", "t", 1).withReplaces("moved")),
                release(64, "last"));

        assertThat(IntStream.rangeClosed(1, 4).mapToObj(cores -> replay(withCores(cores), trace)))
                .extracting(summary -> (int) summary.admitted())
                .containsExactly(3, 4, 5, 6);
    }

    /** The cluster had no delays, so it refused them faster than a replay can. */
    @Test
    void aStageOutlastsABurstOfRefusedResizes() throws IOException {
        Event[] events = Stream.of(
                        Stream.of(admit(0, query("small@b", "t", 0.5))),
                        IntStream.range(0, 200)
                                .mapToObj(turn -> reject(
                                        3, query("grown" + turn + "@b", "t", 2).withReplaces("small@b"))),
                        Stream.of(
                                release(4, "small@b"),
                                admit(4, query("last@b", "t", 0.25).withReplaces("small@b")),
                                release(9, "last@b")))
                .flatMap(some -> some)
                .toArray(Event[]::new);

        assertThat(replay(WIDE, trace(WIDE, events)).admitted()).isEqualTo(2);
    }

    private static Estate withCores(int cores) {
        return parse("sites: [{name: a, region: r, servers: " + cores + ", cores_per_server: 1}]\nlinks: []");
    }

    @Test
    void stepsThatRanBackToBackDoNotOverlapInAReplay() throws IOException {
        Event[] steps = IntStream.range(0, 30)
                .boxed()
                .flatMap(step ->
                        Stream.of(admit(step, query("s" + step + "@b", "t", 1)), release(step + 1, "s" + step + "@b")))
                .toArray(Event[]::new);

        assertThat(replay(WIDE, trace(WIDE, steps)).admitted()).isEqualTo(30);
    }

    @Test
    void aLineFromOneCellHasOneHomeAmongSeveral() throws IOException {
        Event[] stages = IntStream.range(0, 10)
                .boxed()
                .flatMap(step -> Stream.of(
                        admit(5 * step, query("s" + step, "t", 1).withReplaces(step == 0 ? null : "s" + (step - 1))),
                        release(5 * step + 5, "s" + step)))
                .toArray(Event[]::new);

        assertThat(replay(WIDE, trace(WIDE, stages)).admitted()).isEqualTo(10);
    }

    @Test
    void aQueryRunsOnlyItsLeaseIntoAnOutageAndAnUndatedOneIsLeftOut() throws IOException {
        long startMs = START.toEpochMilli();
        chronology = new Chronology(
                null,
                List.of(new Chronology.Period(startMs + 10_000, startMs + 90_000)),
                List.of(new Chronology.Period(startMs + 92_000, startMs + 94_000)),
                null);

        List<TraceLine> trace = trace(
                admit(0, query("long", "t", 1).withLeaseS(20)),
                release(91, "long"),
                admit(93, query("undated", "t", 1)),
                release(95, "undated"));

        assertThat(trace)
                .singleElement()
                .satisfies(line -> assertThat(line.runsS()).isBetween(30.0, 31.0));
    }

    private static ReplaySummary replay(Estate estate, List<TraceLine> trace) {
        return Replay.run(
                estate.topology(), trace, ReplayOptions.of(Policies.named(Policies.DEFAULT)), ReplayObserver.NONE);
    }

    private List<TraceLine> trace(Event... events) throws IOException {
        return trace(estate(20), events);
    }

    private List<TraceLine> trace(Estate estate, Event... events) throws IOException {
        Path file = folder.resolve("trace.jsonl");
        try (HistoryImport history = new HistoryImport(estate, folder, 1 << 20);
                OutputStream out = Files.newOutputStream(file)) {
            history.beginHistory(chronology);
            List.of(events).forEach(history::add);
            history.endHistory(START.plusSeconds(100));
            history.writeTo(out);
        }
        return TraceReader.readAll(file);
    }

    private static Estate estate(int patientsWaitS) {
        String topology = """
                sites: [{name: a, region: r, servers: 1, cores_per_server: 1}]
                links: []
                tenants: [{name: patient, default_max_wait_s: %d}, {name: brief, max_run_s: 30}]
                """.formatted(patientsWaitS);
        return parse(topology);
    }

    private static Estate parse(String topology) {
        return Estate.of(Documents.parse(topology.getBytes(StandardCharsets.UTF_8), Topology.class));
    }

    private static Query query(String id, String input, double cores) {
        return Query.of(id, 10, List.of(new Input(input, List.of("a"), 1, cores, 0, true, null, List.of("a"))))
                .withValue(1e6);
    }

    private static Event admit(int atS, Query query) {
        return admitAt(1, atS, query);
    }

    private static Event admitAt(double floor, int atS, Query query) {
        Placement placement = new Placement(List.of(), new Placement.Reserved(Map.of(), Map.of()), 0, floor, null);
        return new Event.Admit(
                0, START.plusSeconds(atS), query.id(), query, new Decision.Admission(query.id(), placement, 0, 1));
    }

    private static Event reject(int atS, Query query) {
        Decision.Rejection rejection =
                new Decision.Rejection(query.id(), Reasons.NO_CAPACITY, true, null, List.of(), "");
        return new Event.Reject(0, START.plusSeconds(atS), query.id(), query, rejection);
    }

    private static Event release(int atS, String id) {
        return new Event.Release(0, START.plusSeconds(atS), id, Lease.State.COMPLETED, null);
    }
}
