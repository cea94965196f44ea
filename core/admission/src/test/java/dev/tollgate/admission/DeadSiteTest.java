package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How long a query that needs a dead site is kept, and whether its node hears of that. Five sites stand in a ring. */
class DeadSiteTest {
    private final OneCell cell = new OneCell(
            new Topology(
                    IntStream.range(0, 5)
                            .mapToObj(site -> new Site("s" + site, "r", 10, 10))
                            .toList(),
                    IntStream.range(0, 5)
                            .mapToObj(site -> new Link("s" + site, "s" + (site + 1) % 5, 10, 0.02, 10))
                            .toList()),
            LearnedPricing.policy());

    @Test
    void anotherSitesSilenceGivesNoNewGraceToWhatNeedsADeadOne() {
        cell.deadSites.add("s1");
        cell.at(5, () -> cell.deadSites.add("s3"));
        cell.submit(5, reading("finds out", "s3"), 1);
        cell.submit(5.8, reading("dead", "s1"), 1);
        cell.submit(
                5.8,
                Query.builder(
                                "result",
                                10,
                                List.of(new Input("", List.of("s0"), 1, 1, 1, false, null, null, null, Map.of())))
                        .resultSite("s1")
                        .build(),
                1);
        cell.submit(5.8, reading("either", "s1", "s3"), 1);
        cell.at(6.2, () -> cell.deadSites.remove("s3"));
        cell.runUntil(8);

        for (String doomed : List.of("dead", "result")) {
            assertThat(cell.results.get(doomed).outcome()).isEqualTo(Reasons.UNREACHABLE);
            assertThat(cell.results.get(doomed).atS()).isLessThan(5.9);
        }
        assertThat(cell.results.get("either").outcome()).isEqualTo("admit");
    }

    @Test
    void aSiteThatHasComeBackHasItsGraceAgain() {
        cell.deadSites.add("s1");
        cell.at(3, cell.deadSites::clear);
        cell.at(6, () -> cell.deadSites.add("s1"));
        cell.submit(6.1, reading("q", "s1"), 1);
        cell.at(6.8, cell.deadSites::clear);
        cell.runUntil(9);

        assertThat(cell.results.get("q").outcome()).isEqualTo("admit");
    }

    @Test
    void aQueryIsNotPlannedAgainWhileItsOnlySiteStaysSilent() {
        cell.draftingTime = 300 * Timeline.MILLISECOND;
        cell.deadSites.add("s1");
        cell.submit(0.7, reading("dead", "s1"), 1);
        cell.runUntil(4);

        assertThat(cell.results.get("dead").outcome()).isEqualTo(Reasons.UNREACHABLE);
        assertThat(cell.results.get("dead").atS()).isBetween(1.5, 1.75);
    }

    @Test
    void aNodeIsToldOnceOfAQueryThatIsKeptForASilentSite() {
        cell.at(2, () -> cell.deadSites.add("s1"));
        ask(2, reading("kept", "s1"), 1);
        ask(2.7, reading("fits", "s0"), 2);
        ask(2.8, reading("kept", "s1"), 3);
        cell.runUntil(5);

        assertThat(cell.toldToWait).containsExactly(1L, 3L);
    }

    @Test
    void butNotByALeaderToWhichEverySiteSeemsSilent() {
        cell.at(2, () -> cell.halfTrip = 2 * Timeline.SECOND);
        IntStream.range(0, 30).forEach(number -> ask(2 + number / 10.0, reading("q" + number, "s1"), number));
        cell.runUntil(9);

        assertThat(cell.toldToWait).isEmpty();
    }

    /** Each site falls silent just before the query is placed there, until its time is over. The dearest never does. */
    @Test
    void aQueryThatCanDoWithoutTheSilentSitesIsNotRefusedForThem() {
        OneCell star = new OneCell(
                new Topology(
                        IntStream.range(0, 5)
                                .mapToObj(site -> new Site("s" + site, "r", 10, 10))
                                .toList(),
                        IntStream.range(1, 5)
                                .mapToObj(site -> new Link("s0", "s" + site, 10, 0.02 * site, 10))
                                .toList()),
                LearnedPricing.policy());
        Query query = reading("q", "s0").toBuilder()
                .computeSites(List.of("s1", "s2", "s3", "s4"))
                .build();
        star.at(4.99, () -> star.deadSites.add("s1"));
        star.submit(5, query, 1);
        star.at(5.45, () -> star.deadSites.add("s2"));
        star.at(6.05, () -> star.deadSites.add("s3"));
        star.runUntil(7);
        assertThat(star.results.get("q").outcome()).isEqualTo("Overloaded");

        star.submit(7.5, query, 1);
        star.runUntil(8);
        assertThat(star.results.get("q").outcome()).isEqualTo("admit");
    }

    /** The cheapest sites answer all the time, so they are not silent, but each answer takes 1.7 s. */
    @ParameterizedTest
    @CsvSource({
        "1, s1 s2, admit, 5.8",
        "2, s1 s2 s3, admit, 6.6",
        "1, s1, unreachable, 6.6",
        "2, s1 s2, unreachable, 6.6"
    })
    void aLateSiteRefusesOnlyAQueryThatCannotDoWithoutIt(int late, String sites, String outcome, double byS) {
        OneCell star = new OneCell(
                new Topology(
                        IntStream.range(0, 20)
                                .mapToObj(site -> new Site("s" + site, "r", 10, 10))
                                .toList(),
                        IntStream.range(1, 20)
                                .mapToObj(site -> new Link("s0", "s" + site, 10, 0.02 * site, 10))
                                .toList()),
                LearnedPricing.policy());
        IntStream.rangeClosed(1, late).forEach(site -> star.delays.put("s" + site, 1700 * Timeline.MILLISECOND));
        // A leader that hears mostly late echoes blames itself.
        IntStream.range(0, 1600).forEach(number -> star.submit(number / 200.0, reading("other" + number, "s9"), 0.01));
        star.submit(
                5,
                reading("q", "s0").toBuilder()
                        .computeSites(List.of(sites.split(" ")))
                        .build(),
                1);
        star.runUntil(9);

        assertThat(star.results.get("q").outcome()).isEqualTo(outcome);
        assertThat(star.results.get("q").atS()).isBetween(5.7, byS);
    }

    private void ask(double atS, Query query, long number) {
        Request submit = new Request.Submit(query, 10_000, new Request.Asker(number, false));
        cell.at(atS, () -> cell.leader.request(submit, answer -> {}, cell.now()));
    }

    private static Query reading(String id, String... sites) {
        return Query.of(id.replace(' ', '-'), 10, List.of(Input.of(List.of(sites), 1, 1)));
    }
}
