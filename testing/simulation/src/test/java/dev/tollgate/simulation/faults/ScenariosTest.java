package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.Site;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.Watcher;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Hard moments, scripted. The stage checks the four promises at every step of each. */
class ScenariosTest {
    private static final String CHEAP_LINK = "na0>eu1";
    private static final long CHEAP_KBPS = 10_000_000;

    @ParameterizedTest
    @CsvSource({"0, 50", "1, 50", "0, 600", "1, 600"})
    void twelveCellsGrabOneCheapLink(double staleS, int queries) {
        List<Long> reserved = LongStream.rangeClosed(1, 20)
                .mapToObj(seed -> grab(seed, staleS, queries))
                .toList();
        assertThat(reserved).allSatisfy(kbps -> assertThat(kbps).isBetween(CHEAP_KBPS * 9 / 10, CHEAP_KBPS));
    }

    /** A loan then takes over 2 s, which only a query that may wait can afford. The others get what was lent ahead. */
    @ParameterizedTest
    @CsvSource({"0, 50, 10", "0, 600, 50", "10, 50, 90", "10, 600, 90"})
    void theyGrabItWhileLoansAreLateToo(double maxWaitS, int queries, int leastPercent) {
        for (long seed = 1; seed <= 2; seed++) {
            Stage stage = new Stage(12, seed);
            stage.world.setNewsLateness(Scheduler.SECOND);
            assertThat(grab(stage, queries, maxWaitS)).isBetween(CHEAP_KBPS * leastPercent / 100, CHEAP_KBPS);
            stage.world.setNewsLateness(0);
            stage.checkRecovery();
        }
    }

    private static long grab(long seed, double staleS, int queries) {
        Stage stage = new Stage(12, seed);
        stage.world.setNewsDelay(Scheduler.micros(staleS));
        return grab(stage, queries, 0);
    }

    /** Within a second the queries ask for five times the link. Returns how much of it they get. */
    private static long grab(Stage stage, int queries, double maxWaitS) {
        stage.runFor(3);
        double gb = 5.0 * CHEAP_KBPS / 1e6 / queries;
        for (int i = 0; i < queries; i++) {
            String id = "q" + i + "@" + stage.estate.site(i % 12).name();
            Query query = move(id, "na0", "eu1", gb, 0.1, List.of("na0", "eu1"))
                    .withMaxWaitS(maxWaitS)
                    .withLeaseS(8 + maxWaitS);
            stage.scheduler.after(stage.dice.below((int) Scheduler.SECOND), () -> stage.submit(query));
        }
        stage.runFor(4 + maxWaitS);
        return stage.reserved(CHEAP_LINK);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 12})
    void twentySitesCrashInTheMiddleOfPlacements(int cells) {
        Stage stage = new Stage(cells, 1);
        CrashOnPlacement crashes = new CrashOnPlacement(stage);
        stage.watch(crashes);
        for (int i = 0; crashes.count < 20 && i < 10_000; i++) {
            stage.submit(move("q" + i + "@" + stage.anySite(), stage.anySite(), stage.anySite(), 1, 8, null));
            stage.runFor(0.05);
        }
        stage.runFor(CrashOnPlacement.DOWN_S);
        assertThat(crashes.count).isEqualTo(20);
        assertThat(stage.admitted).hasSizeGreaterThan(500);
        stage.checkRecovery();
    }

    @Test
    void aContinentIsCutOffForFiveMinutes() {
        Stage stage = new Stage(3, 1);
        sendMixedTraffic(stage, "before", 20);
        stage.world.network().isolate(sitesOf(stage, "ap"));
        long cutAt = stage.scheduler.now();
        int local = sendMixedTraffic(stage, "during", 300);
        stage.runFor(3);
        List<Stage.Admitted> during = stage.admitted.stream()
                .filter(admitted ->
                        admitted.at() >= cutAt && admitted.event().id().startsWith("during"))
                .toList();
        stage.world.network().heal();

        assertThat(during).allSatisfy(admitted -> assertThat(sidesOf(admitted)).hasSize(1));
        assertThat(during.stream().filter(admitted -> admitted.event().id().contains("local")))
                .hasSize(local)
                .extracting(ScenariosTest::sidesOf)
                .contains(Set.of(true), Set.of(false));
        stage.checkRecovery();
    }

    /** Returns how many of the queries need nothing from beyond their own continent. */
    private static int sendMixedTraffic(Stage stage, String prefix, int seconds) {
        int local = 0;
        for (int i = 0; i < seconds * 5; i++) {
            String origin = stage.anySite();
            String from = stage.anySite();
            String to = stage.dice.chance(0.5) ? stage.anySite() : origin;
            boolean isLocal = Stream.of(from, to).allMatch(site -> site.startsWith(origin.substring(0, 2)));
            local += isLocal ? 1 : 0;
            stage.submit(move(prefix + (isLocal ? "-local" : "-far") + i + "@" + origin, from, to, 0.5, 4, null));
            stage.runFor(0.2);
        }
        return local;
    }

    private static int[] sitesOf(Stage stage, String region) {
        List<Site> sites = stage.estate.topology().sites();
        return IntStream.range(0, sites.size())
                .filter(site -> sites.get(site).region().equals(region))
                .toArray();
    }

    /** For the submitter and every site on a route, whether it is on the continent that is cut off. */
    private static Set<Boolean> sidesOf(Stage.Admitted admitted) {
        Stream<String> used = admitted.event().decision().placement().parts().stream()
                .map(Placement.Part::route)
                .flatMap(List::stream);
        return Stream.concat(Stream.of(QueryId.siteOf(admitted.event().id())), used)
                .map(site -> site.startsWith("ap"))
                .collect(Collectors.toSet());
    }

    /** It needs as many Gbit/s as it has gigabytes, and is worth any price. */
    private static Query move(String id, String from, String to, double gb, double cores, List<String> allowed) {
        Input input = new Input("", List.of(from), gb, cores, 0, true, null, allowed);
        return Query.builder(id, 8, List.of(input))
                .value(1e9)
                .leaseS(8)
                .computeSites(List.of(to))
                .build();
    }

    /** Takes down the site of a leader that has just proposed an admission or a loan, before or after the commit. */
    private static final class CrashOnPlacement implements Watcher {
        static final double DOWN_S = 3;

        private final Stage stage;
        private long nextAt = Scheduler.SECOND;
        int count;

        CrashOnPlacement(Stage stage) {
            this.stage = stage;
        }

        @Override
        public void proposed(LeaderProcess leader, Batch batch) {
            Class<?> awaited = count % 2 == 0 ? Entry.Admit.class : Entry.Lent.class;
            if (count < 20
                    && stage.scheduler.now() >= nextAt
                    && batch.entries().stream().anyMatch(awaited::isInstance)) {
                count++;
                nextAt = stage.scheduler.now() + Scheduler.micros(DOWN_S + 1);
                stage.scheduler.after(stage.dice.span(0.001, 0.04), () -> stage.world.setSiteDown(leader.site(), true));
                stage.scheduler.after(Scheduler.micros(DOWN_S), () -> stage.world.setSiteDown(leader.site(), false));
            }
        }
    }
}
