package dev.tollgate.analysis.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.analysis.billing.Bills;
import dev.tollgate.analysis.billing.Totals;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import dev.tollgate.replay.ReplaySummary;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A hub is too small for a query, and so are the four links that could carry the work away. */
class RemediesTest {
    private static final List<String> SPOKES = List.of("n", "e", "s", "w");
    private static final Topology STAR = new Topology(
            Stream.concat(Stream.of("hub"), SPOKES.stream())
                    .map(name -> new Site(name, "r", 1, 8))
                    .toList(),
            SPOKES.stream()
                    .map(spoke -> new Link("hub", spoke, 1, 0.01, 0.01, 10))
                    .toList());
    private static final ReplaySummary ALL_REFUSED =
            new ReplaySummary(1, 0, 100, 0, 0, 0, 0, 0, 0, 0, Map.of(), 0, 0, 0, null);

    @Test
    void aFullSiteHasAsMuchBlameAsAllTheLinksOutOfIt() {
        assertThat(run().obstacles().get(0).name()).isEqualTo("hub");
        assertThat(run().obstacles()).extracting(Obstacle::blame).containsExactly(0.5, 0.125, 0.125, 0.125, 0.125);
    }

    @Test
    void theCureComesFirstThoughItsSmallerStepGainsLessThanAnyLink() {
        Remedies remedies = remedies();
        Map<String, Double> refusedPercent = Map.of(
                "Enlarge the site hub from 1 to 4 servers", 40.0, "Enlarge the site hub from 1 to 10 servers", 0.0);
        Report.Change best = remedies.best(remedy -> new Report.Trial(
                        ALL_REFUSED,
                        new Totals(0, 0, refusedPercent.getOrDefault(remedy.description(), 10.0), 0, List.of()),
                        0))
                .get(0);
        assertThat(best.description()).endsWith("hub from 1 to 10 servers");
        assertThat(best.smallerStep())
                .isNotNull()
                .extracting(Report.Change::description)
                .asString()
                .endsWith("to 4 servers");
    }

    @Test
    void ofTwoEqualGainsTheCheaperComesFirst() {
        List<Report.Change> best = remedies()
                .best(remedy -> new Report.Trial(
                        ALL_REFUSED,
                        new Totals(remedy.description().contains("and w") ? 1 : 2, 0, 0, 0, List.of()),
                        0));

        assertThat(best.get(0).description()).contains("between hub and w");
    }

    private static Remedies remedies() {
        return new Remedies(
                ReportScenario.of(STAR, ReplayOptions.of(Policies.named(Policies.DEFAULT))),
                run(),
                Bills.overTrace(ALL_REFUSED, 1, 0),
                1,
                null);
    }

    private static Recording.Run run() {
        TraceLine line = new TraceLine(0, 5, Query.of("q", 5, List.of(Input.of(List.of("hub"), 1, 64))));
        List<Decision.Blocker> blockers = Stream.concat(
                        SPOKES.stream().map(spoke -> new Decision.Blocker("hub>" + spoke, 2_000_000, 0)),
                        Stream.of(new Decision.Blocker("hub", 64_000, 0)))
                .toList();
        Recording recording = new Recording(Estate.of(STAR), Periods.of(List.of(line)), ReplayObserver.NONE);
        recording.decided(line, new Decision.Rejection("q", "no_capacity", true, null, blockers, ""), 0, 0);
        return recording.finish("now", ALL_REFUSED, 0);
    }
}
