package dev.tollgate.analysis.bound;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class HindsightTest {
    private static final List<String> NAMES = List.of("a", "b", "c", "d");
    private static final Estate RING = Estate.of(new Topology(
            List.of(site("a", 20), site("b", 10), site("c", 30), site("d", 10)),
            List.of(link("a", "b", 2), link("b", "c", 1), link("c", "d", 2), link("d", "a", 1))));

    static IntStream seeds() {
        return IntStream.range(0, 12);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noScheduleBeatsTheBound(int seed) {
        List<TraceLine> trace = randomTrace(seed, 10, seed % 3 == 0 ? 1 : 0, false);
        assertThat(bound(RING, trace).mostValue()).isGreaterThan(ExactSchedule.mostValue(RING, trace, true) - 1e-6);
    }

    /** With starts on the edges of slots, and work that fits any site, the best bound is the linear program's. */
    @ParameterizedTest
    @MethodSource("seeds")
    void comesCloseToTheLinearProgram(int seed) {
        List<TraceLine> trace = randomTrace(seed, 80, seed % 3 == 0 ? 1 : 0, true);
        Bound bound = bound(RING, trace);
        double exact = ExactSchedule.mostValue(RING, trace, false);
        assertThat(exact).isLessThan(0.95 * bound.offeredValue());
        assertThat(bound.mostValue()).isBetween(exact - 1e-6, exact * 1.01);
    }

    @Test
    void waitingAndDelayLetQueriesTakeTurns() {
        Estate one = Estate.of(new Topology(List.of(site("a", 10)), List.of()));
        Query whole = Query.of("q", 4, List.of(Input.of(List.of("a"), 0, 10)));
        List<TraceLine> clash = List.of(new TraceLine(0, 4, whole), new TraceLine(0, 4, whole));
        assertThat(bound(one, clash).refusedPercent()).isCloseTo(50, within(0.5));
        assertThat(new Hindsight(300, 4, 0).bound(one, clash, (a, b, c) -> {}).refusedPercent())
                .isZero();
        assertThat(bound(one, List.of(clash.get(0), new TraceLine(0, 4, whole.withMaxWaitS(4))))
                        .refusedPercent())
                .isZero();
    }

    @Test
    void aLongQueryPausesForAnUrgentOneOnlyIfItCanSlow() {
        Estate one = Estate.of(new Topology(List.of(site("a", 10)), List.of()));
        Query batch =
                Query.of("batch", 1000, List.of(Input.of(List.of("a"), 0, 10))).withFinishWithinS(1100.0);
        TraceLine urgent =
                new TraceLine(500, 100, Query.of("urgent", 100, batch.inputs()).withFinishWithinS(100.0));

        assertThat(inShortSlots(one, List.of(new TraceLine(0, 1000, batch), urgent))
                        .refusedPercent())
                .isZero();
        assertThat(inShortSlots(one, List.of(new TraceLine(0, 1000, batch.withCanSlow(false)), urgent))
                        .refusedPercent())
                .isBetween(48.0, 50.0);
    }

    @Test
    void queriesWithOneDeadlineShareTheCoreSecondsUntilThenThoughEachIsTooLargeForTheSite() {
        Estate one = Estate.of(new Topology(List.of(site("a", 10)), List.of()));
        Query wide = Query.of("q", 100, List.of(new Input("", List.of("a"), 0, 20, 0, false, null, null)))
                .withFinishWithinS(599.0);

        assertThat(inShortSlots(one, Collections.nCopies(10, new TraceLine(0, 100, wide)))
                        .mostValue())
                .isBetween(3 - 1e-6, 3.1);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void deadlinesAllowAtLeastTheBestScheduleThatOnlyWaits(int seed) {
        List<TraceLine> waiting = randomTrace(seed, 80, 1, true);
        List<TraceLine> timed = waiting.stream()
                .map(line -> line.withQuery(line.query().withFinishWithinS(4.0)))
                .toList();
        Bound bound = bound(RING, timed);

        assertThat(bound.mostValue())
                .isBetween(ExactSchedule.mostValue(RING, waiting, false) - 1e-6, 0.97 * bound.offeredValue());
    }

    /** Of each burst only one query fits, and a coarse slot would let several take turns. */
    @Test
    void shortQueriesGetSlotsFineEnoughToSeeThemClash() {
        Estate one = Estate.of(new Topology(List.of(site("a", 10)), List.of()));
        Query whole = Query.of("q", 4, List.of(Input.of(List.of("a"), 0, 10)));
        List<TraceLine> trace = IntStream.range(0, 8000)
                .mapToObj(i -> new TraceLine(200 * Math.floor(i / 32.0), 50, whole))
                .toList();
        assertThat(bound(one, trace).refusedPercent()).isBetween(94.0, 100 * 31 / 32.0 + 1e-6);
        assertThat(new Hindsight(null, 0, 400)
                        .bound(one, trace, (a, b, c) -> {})
                        .refusedPercent())
                .isLessThan(90);
    }

    @Test
    void namesTheLinkThatHoldsQueriesBack() {
        Estate pair = Estate.of(new Topology(List.of(site("a", 0), site("b", 1000)), List.of(link("a", "b", 10))));
        Query moved = Query.of("q", 8, List.of(Input.of(List.of("a"), 1, 1)));
        Bound bound = bound(
                pair,
                IntStream.range(0, 30).mapToObj(i -> new TraceLine(0, 8, moved)).toList());
        assertThat(bound.mostValue()).isCloseTo(10, within(0.1));
        assertThat(bound.enlargements()).singleElement().satisfies(first -> {
            assertThat(first.name()).isEqualTo("a<>b");
            assertThat(first.valuePerPercent()).isCloseTo(0.1, within(0.005));
        });
    }

    @Test
    void refusesWhatNeverFitsAndNothingFromAnEmptyTrace() {
        Input tooLarge = new Input("", List.of("a"), 1, 31, 0, false, null, null);
        assertThat(bound(RING, List.of(new TraceLine(0, 1, Query.of("q", 1, List.of(tooLarge)))))
                        .refusedPercent())
                .isEqualTo(100);
        assertThat(bound(RING, List.of()).refusedPercent()).isZero();
    }

    private static Bound inShortSlots(Estate estate, List<TraceLine> trace) {
        return new Hindsight(null, 0, 10).bound(estate, trace, (round, rounds, percent) -> {});
    }

    private static Bound bound(Estate estate, List<TraceLine> trace) {
        return new Hindsight().bound(estate, trace, (round, rounds, percent) -> {});
    }

    private static List<TraceLine> randomTrace(int seed, int queries, double maxWaitS, boolean even) {
        Random random = new Random(seed);
        List<TraceLine> trace = new ArrayList<>();
        for (int i = 0; i < queries; i++) {
            List<Input> inputs = IntStream.rangeClosed(0, random.nextInt(3))
                    .mapToObj(unused -> randomInput(random, even ? 3.3 : 14))
                    .toList();
            Query query = Query.builder("q" + i, 4, inputs)
                    .value(1 + random.nextInt(4))
                    .tenant("t")
                    .resultSite(NAMES.get(random.nextInt(4)))
                    .maxWaitS(maxWaitS)
                    .computeSites(random.nextInt(5) == 0 ? neighbors(random.nextInt(4)) : null)
                    .singleSite(random.nextInt(5) == 0)
                    .build();
            trace.add(
                    even
                            ? new TraceLine(Math.floor(i / 10.0), 3 + random.nextInt(3), query)
                            : new TraceLine(i * 0.37, 2 + 4 * random.nextDouble(), query));
        }
        return trace;
    }

    private static Input randomInput(Random random, double mostCores) {
        int home = random.nextInt(4);
        return new Input(
                "",
                random.nextInt(3) == 0 ? neighbors(home) : List.of(NAMES.get(home)),
                0.01 + 0.4 * random.nextDouble(),
                0.1 + (mostCores - 0.1) * random.nextDouble(),
                random.nextBoolean() ? 0 : 0.1 * random.nextDouble(),
                random.nextBoolean(),
                random.nextInt(3) == 0 ? "join" : null,
                random.nextInt(5) == 0 ? neighbors(home) : null);
    }

    private static List<String> neighbors(int first) {
        return List.of(NAMES.get(first), NAMES.get((first + 1) % 4));
    }

    private static Site site(String name, int cores) {
        return new Site(name, "r", cores, 1);
    }

    private static Link link(String a, String b, double gbps) {
        return new Link(a, b, gbps, 0.02, 10);
    }
}
