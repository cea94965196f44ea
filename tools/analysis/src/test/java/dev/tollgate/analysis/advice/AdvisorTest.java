package dev.tollgate.analysis.advice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.analysis.workload.Partitions;
import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Copy;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.ReplayOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdvisorTest {
    /** The data is at a, and the work must run at c. The direct link is dear, and all are thin. */
    private static final Topology TRIANGLE = new Topology(
                    Stream.of("a", "b", "c")
                            .map(name -> new Site(name, "r", 10, 10))
                            .toList(),
                    List.of(
                            new Link("a", "b", 1, 0.01, 5),
                            new Link("b", "c", 1, 0.01, 5),
                            new Link("a", "c", 1, 0.1, 5)))
            .withAdmissionUsd(1.0);

    private static final Catalog TABLES = new Catalog(List.of(table("hot", null), table("cold", null)));

    @Test
    void theHotTablesWeekGetsTheDiskWhereTheWorkRunsAndTheColdOnesStopsShort() {
        Advice advice = advise(TRIANGLE, TABLES, reads(index -> index % 10 == 0 ? "cold" : "Hot"), 700);

        assertThat(advice.copies())
                .map(Advice.Entry::copy)
                .containsExactly(
                        new Copy("Hot", "c", 7, List.of("a", "b", "c")), new Copy("cold", "b", 7, List.of("a", "b")));
        assertThat(advice.today().refusedPercent()).isGreaterThan(30);
        assertThat(advice.predicted().refusedPercent()).isZero();
        Advice.Effect effect = advice.copies().get(0).effect();
        assertThat(effect.upkeepUsdPerMonth()).isEqualTo(30 * 100 * 0.02);
        assertThat(effect.firstFillUsd()).isEqualTo(7 * 100 * 0.02);
        assertThat(effect.gbReadPerDay()).isCloseTo(0.9 * 86_400 * 0.6, within(1000.0));
        assertThat(advice.upkeepGbps()).containsOnlyKeys("a>b", "b>c");
    }

    @Test
    void keepsTheCopyAndItsFeedWithinTheTablesResidency() {
        Catalog confined = new Catalog(List.of(table("hot", List.of("a", "c")), table("cold", List.of("a", "b"))));
        Advice advice = advise(TRIANGLE, confined, reads(index -> index % 2 == 0 ? "hot" : "cold"), 10_000);

        assertThat(advice.copies()).map(Advice.Entry::copy).contains(new Copy("hot", "c", 7, List.of("a", "c")));
        assertThat(advice.copies())
                .noneMatch(copy -> copy.table().equals("cold") && copy.site().equals("c"));
    }

    @Test
    void predictsNoGainWhereTheTrafficMovesOnToOtherTables() {
        Advice advice =
                advise(TRIANGLE, new Catalog(List.of(table("*", null))), reads(index -> "t" + index / 30), 10_000);

        assertThat(advice.fitted().refusedPercent()).isZero();
        assertThat(advice.predicted().refusedPercent()).isCloseTo(advice.today().refusedPercent(), within(5.0));
    }

    @Test
    void dropsACopyThatIsNotReadAndFillsOnlyTheDaysThatAreNew() {
        Copy unread = new Copy("cold", "c", 4, List.of());
        Catalog catalog = TABLES.withCopies(List.of(unread, new Copy("hot", "c", 3, List.of())));
        Advice advice = advise(TRIANGLE, catalog, reads(index -> "hot"), 700);

        assertThat(advice.dropped()).containsExactly(unread);
        assertThat(advice.copies()).map(copy -> copy.effect().firstFillGb()).containsExactly(400.0);
    }

    @Test
    void keepsTheCopiesOfATableOfUnknownSize() {
        Copy busy = new Copy("hot", "c", 7, List.of());
        Catalog catalog = new Catalog(List.of(
                        new Catalog.Table("hot", null, List.of("a"), 1, null, 365, null, null), table("cold", null)))
                .withCopies(List.of(busy));
        for (double diskGb : List.of(0.0, 700.0)) {
            Advice advice = advise(TRIANGLE, catalog, reads(index -> index % 4 == 0 ? "cold" : "hot"), diskGb);

            assertThat(advice.dropped()).isEmpty();
            assertThat(advice.copies()).map(Advice.Entry::copy).contains(busy).hasSize(diskGb == 0 ? 1 : 2);
            assertThat(advice.predicted().refusedPercent())
                    .isLessThanOrEqualTo(advice.today().refusedPercent());
        }
    }

    @Test
    void keepsABusyCopyThatItCannotChooseThoughAnotherTableGainsMore() {
        // The copy's feed takes over a quarter of a link.
        Copy busy = new Copy("hot", "c", 7, List.of());
        Catalog catalog = new Catalog(List.of(
                        new Catalog.Table("hot", null, List.of("a"), 1, null, 365, 3000.0, null), table("cold", null)))
                .withCopies(List.of(busy));
        List<TraceLine> trace = reads(index -> index % 20 < 9 ? "hot" : "cold");

        Advice advice = advise(TRIANGLE, catalog, trace, 30_000);
        assertThat(advice.dropped()).isEmpty();
        assertThat(advice.copies()).map(Advice.Entry::copy).contains(busy).hasSize(2);
        assertThat(advice.predicted().refusedPercent()).isZero();

        assertThat(advise(TRIANGLE, catalog, trace, 21_000).diskGb().values()).allMatch(gb -> gb <= 21_000);
    }

    @Test
    void eachCopyThatWasNotChosenStaysOrGoesOnItsOwnWorth() {
        Copy busy = new Copy("hot", "c", 7, List.of());
        Copy large = new Copy("hot", "b", 365, List.of());
        Copy dear = new Copy("rare", "c", 7, List.of("a", "c"));
        Catalog catalog = new Catalog(List.of(
                        new Catalog.Table("hot", null, List.of("a"), 1, null, 365, 3000.0, null),
                        new Catalog.Table("rare", null, List.of("a"), 1, null, 365, 3000.0, null),
                        table("cold", null)))
                .withCopies(List.of(busy, large, dear));
        List<TraceLine> trace = reads(index -> index == 50 ? "rare" : index % 20 < 9 ? "hot" : "cold");

        assertThat(advise(TRIANGLE, catalog, trace, 50_000).dropped()).containsExactly(large, dear);
    }

    @Test
    void aPauseIsAddedOnlyToATraceThatLiesBetweenTwoSuchPauses() {
        IntPredicate office = hour -> hour % 24 >= 9 && hour % 24 < 18;
        IntPredicate weekdays = hour -> hour / 24 % 7 < 5 && office.test(hour);
        assertThat(cycleH(0, 48, office)).isEqualTo(48);
        assertThat(cycleH(14, 38, office)).isEqualTo(24);
        assertThat(cycleH(10, 34, office)).isEqualTo(24);
        assertThat(cycleH(0, 48, hour -> hour % 24 == 2)).isEqualTo(48);
        assertThat(cycleH(0, 48, hour -> hour % 12 == 0)).isEqualTo(48);
        assertThat(cycleH(0, 48, hour -> hour % 8 == 0)).isEqualTo(48);
        assertThat(cycleH(0, 336, weekdays)).isEqualTo(336);
        assertThat(cycleH(60, 228, weekdays)).isEqualTo(168);
        assertThat(cycleH(0, 336, hour -> hour % 168 == 2)).isEqualTo(336);
    }

    @Test
    void aRhythmThatIsNeitherDailyNorWeeklyGetsItsLastPause() {
        assertThat(cycleH(0, 432, hour -> hour % 36 == 0)).isEqualTo(432);
        assertThat(cycleH(0, 720, hour -> hour % 72 < 3)).isEqualTo(720);
        assertThat(cycleH(0, 55, hour -> hour % 5 < 3)).isEqualTo(55);
        assertThat(cycleH(5, 113, hour -> hour % 36 < 10)).isEqualTo(108);
    }

    private static long cycleH(int fromH, int toH, IntPredicate isBusy) {
        Excerpt excerpt = new Excerpt(Estate.of(TRIANGLE));
        Query query = reads(index -> "hot").get(0).query();
        IntStream.range(6 * fromH, 6 * toH)
                .filter(tenMinutes -> isBusy.test(tenMinutes / 6))
                .forEach(tenMinutes -> excerpt.add(new TraceLine(600 * tenMinutes, 1, query)));
        return Math.round(excerpt.cycleS() / 3600);
    }

    @Test
    void keepsTodaysCopiesIfItFindsOnlyWorseOnesAndTheyFit() {
        // Its feed takes over a quarter of a link, so it would never be chosen.
        Copy busy = new Copy("hot", "c", 7, List.of());
        Catalog catalog = new Catalog(List.of(new Catalog.Table("hot", null, List.of("a"), 1, null, 365, 3000.0, null)))
                .withCopies(List.of(busy));

        Advice roomy = advise(TRIANGLE, catalog, reads(index -> "hot"), 21_000);
        assertThat(roomy.copies()).map(Advice.Entry::copy).containsExactly(busy);
        assertThat(roomy.predicted()).isEqualTo(roomy.today());

        Advice tight = advise(TRIANGLE, catalog, reads(index -> "hot"), 100);
        assertThat(tight.dropped()).containsExactly(busy);
        assertThat(tight.notes()).anyMatch(note -> note.contains("does worse"));
    }

    @Test
    void advisesNothingThatCostsMoreThanItSavesOrHasNoRoom() {
        Catalog bulky = new Catalog(List.of(new Catalog.Table("hot", null, List.of("a"), 1, null, 365, 1e6, null)));
        assertThat(advise(TRIANGLE, bulky, reads(index -> "hot"), 1e9).copies()).isEmpty();
        assertThat(advise(TRIANGLE, TABLES, reads(index -> "hot"), 0).copies()).isEmpty();
        assertThatThrownBy(() -> advise(TRIANGLE, TABLES, reads(index -> "other"), 1e9))
                .hasMessageContaining("gives gb_per_day for no table");
    }

    @Test
    void onAWholeEstateItKeepsEveryRuleAndHelpsLaterTraffic() {
        Workload workload = Workload.of("ocean", 5).withSeconds(480).withPerMinute(1000);
        Partitions partitions = new Partitions(80, 5);
        List<TraceLine> all = new ArrayList<>();
        workload.forEach(line -> all.add(partitions.withDays(line)));
        Catalog catalog = new Catalog(partitions.tables());
        Advice advice = advise(workload.topology(), catalog, all.subList(0, all.size() / 2), 20_000);

        Map<String, Double> disks = new HashMap<>();
        List<Copy> earlier = new ArrayList<>();
        for (Advice.Entry copy : advice.copies()) {
            Catalog.Table table = catalog.entryOf(copy.table());
            assertThat(catalog.withCopies(earlier).sitesWith(copy.table(), table, 1))
                    .contains(copy.route().get(0));
            assertThat(copy.route()).allMatch(table::allows);
            assertThat(disks.merge(copy.site(), copy.days() * table.gbPerDay(), Double::sum))
                    .isLessThanOrEqualTo(20_000);
            earlier.add(copy.copy());
        }
        List<Double> refused = Stream.of(catalog, catalog.withCopies(earlier))
                .map(one -> new CopiesTrial(
                        workload.topology(), all.subList(all.size() / 2, all.size()), options(), List.of(one)))
                .map(trial -> trial.summary.refusedPercent())
                .toList();
        assertThat(refused.get(1)).isLessThan(0.7 * refused.get(0));
    }

    @Test
    void aLongTraceIsCutToSlicesFromAllOfItAtTheSameRate() {
        Excerpt excerpt = new Excerpt(Estate.of(TRIANGLE));
        Query query = reads(index -> "hot").get(0).query();
        int week = 7 * 86_400;
        IntStream.range(0, week).forEach(second -> excerpt.add(new TraceLine(second, 1 + second / 86_400, query)));

        List<TraceLine> lines = excerpt.lines();
        assertThat(lines.size()).isBetween(10_000, week / 4);
        assertThat(excerpt.spanS()).isCloseTo(lines.size(), within(1.0));
        assertThat(lines.get(lines.size() - 1).atS()).isCloseTo(lines.size(), within(1.0));
        for (double day = 1; day <= 7; day++) {
            double runsS = day;
            assertThat(lines.stream().filter(line -> line.runsS() == runsS).count())
                    .isCloseTo(lines.size() / 7, within(1300L));
        }
    }

    @Test
    void adviceThatChangesNothingPredictsNoChange() {
        Catalog catalog = TABLES.withCopies(List.of(new Copy("hot", "c", 7, List.of("a", "b", "c"))));
        List<TraceLine> trace = reads(index -> index < 29 ? "hot" : "other");
        Advice advice = advise(TRIANGLE, catalog, trace, 700);
        assertThat(advice.copies()).map(Advice.Entry::copy).isEqualTo(catalog.copies());
        assertThat(advice.predicted()).isEqualTo(advice.today());
    }

    @Test
    void aNightlyJobHasItsTrueWeightAtAnyTimeOfDay() {
        for (int slice = 0; slice < 144; slice++) {
            Excerpt excerpt = weekWithAJobAt(600 * slice, 300).orWholeIfUnlike();
            long nights = excerpt.lines().stream()
                    .filter(line -> line.query().id().startsWith("night"))
                    .count();
            assertThat(nights * 86_400 / excerpt.spanS()).as("slice %d", slice).isCloseTo(1, within(0.12));
        }
    }

    @Test
    void aCopyStaysIfTheSlicesMissItsReads() {
        Copy nightly = new Copy("cold", "c", 7, List.of("a", "c"));
        Excerpt excerpt = IntStream.range(0, 144)
                .mapToObj(slice -> weekWithAJobAt(600 * slice, 0.6))
                .filter(one ->
                        one.lines().stream().noneMatch(line -> line.query().id().startsWith("night")))
                .findFirst()
                .orElseThrow();
        Advice advice = new Advisor(
                        TRIANGLE, TABLES.withCopies(List.of(nightly)), excerpt, 10_000, options(), line -> {})
                .advise();
        assertThat(advice.dropped()).isEmpty();
        assertThat(advice.notes()).anyMatch(note -> note.contains("stay if they fit: cold"));
    }

    @Test
    void aCopyIsNotShortenedIfTheSlicesMissItsLongReads() {
        Copy month = new Copy("hot", "c", 30, List.of("a", "c"));
        Input report = new Input("hot", List.of("a"), 0.6, 1, 0, true, null, null, 30);
        Excerpt excerpt = IntStream.range(0, 144)
                .mapToObj(slice -> weekWith(600 * slice, report, 10, 30))
                .filter(one ->
                        one.lines().stream().noneMatch(line -> line.query().id().startsWith("night")))
                .findFirst()
                .orElseThrow();
        Advice advice = new Advisor(TRIANGLE, TABLES.withCopies(List.of(month)), excerpt, 10_000, options(), line -> {})
                .advise();
        assertThat(advice.copies())
                .map(Advice.Entry::copy)
                .filteredOn(copy -> copy.site().equals("c"))
                .containsExactly(month);
    }

    @Test
    void aTraceWithLongJobsIsNotCutToSlices() {
        Excerpt excerpt =
                weekWith(0, reads(index -> "hot").get(0).query().inputs().get(0), 7200, 0.6);
        assertThat(excerpt.isSample()).isTrue();
        assertThat(excerpt.orWholeIfUnlike().isSample()).isFalse();
    }

    @Test
    void norIsOneWithLongLinesOfResizes() {
        Excerpt excerpt = new Excerpt(Estate.of(TRIANGLE));
        Query query = reads(index -> "hot").get(0).query();
        for (int minute = 0; minute < 7 * 1440; minute++) {
            excerpt.add(new TraceLine(
                    60 * minute,
                    62,
                    query.withId("q" + minute).withReplaces(minute % 60 == 0 ? null : "q" + (minute - 1))));
        }
        assertThat(excerpt.isSample()).isTrue();
        assertThat(excerpt.orWholeIfUnlike().lines())
                .filteredOn(line -> line.query().replaces() != null)
                .hasSize(7 * 24 * 59);
    }

    @Test
    void longJobsAmongTooManyQueriesAreRefused() {
        Excerpt excerpt = new Excerpt(Estate.of(TRIANGLE));
        Query query = reads(index -> "hot").get(0).query();
        IntStream.range(0, 700_000)
                .forEach(second -> excerpt.add(new TraceLine(second, second % 3600 == 0 ? 3000 : 1, query)));
        assertThatThrownBy(excerpt::orWholeIfUnlike).hasMessageContaining("up to 642,857 queries");
    }

    /** One small query after another keeps the estate busy. */
    private static Excerpt weekWithAJobAt(int secondOfDay, double gb) {
        return weekWith(secondOfDay, new Input("cold", List.of("a"), gb, 1, 0, true, null, null, 1), 10, 0.6);
    }

    private static Excerpt weekWith(int secondOfDay, Input nightly, double runsS, double smallGb) {
        Excerpt excerpt = new Excerpt(Estate.of(TRIANGLE));
        Query small = reads(index -> "hot")
                .get(0)
                .query()
                .withInputs(List.of(new Input("hot", List.of("a"), smallGb, 1, 0, true, null, null, 1)));
        Query job = small.withInputs(List.of(nightly));
        for (int atS = 0; atS < 7 * 86_400; atS += 300) {
            excerpt.add(new TraceLine(atS, 300, small.withId("q" + atS)));
            if (atS % 86_400 == secondOfDay) {
                excerpt.add(new TraceLine(atS, runsS, job.withId("night" + atS)));
            }
        }
        return excerpt;
    }

    private static Advice advise(Topology topology, Catalog catalog, List<TraceLine> trace, double diskGb) {
        Excerpt excerpt = new Excerpt(Estate.of(topology));
        trace.forEach(excerpt::add);
        return new Advisor(topology, catalog, excerpt, diskGb, options(), line -> {}).advise();
    }

    private static ReplayOptions options() {
        return ReplayOptions.of(Policies.named(Policies.DEFAULT));
    }

    /** One a second for two minutes, of one to seven days. The links carry fewer than half of them. */
    private static List<TraceLine> reads(IntFunction<String> table) {
        return IntStream.range(0, 120)
                .mapToObj(index -> {
                    Input input =
                            new Input(table.apply(index), List.of("a"), 0.6, 1, 0, true, null, null, 1 + index % 7);
                    Query query = Query.builder("q" + index, 10, List.of(input))
                            .tenant("t")
                            .computeSites(List.of("c"))
                            .build();
                    return new TraceLine(index, 10, query);
                })
                .toList();
    }

    private static Catalog.Table table(String name, List<String> allowedSites) {
        return new Catalog.Table(name, null, List.of("a"), 1, allowedSites, 365, 100.0, null);
    }
}
