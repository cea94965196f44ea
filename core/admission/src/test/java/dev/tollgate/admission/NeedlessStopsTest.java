package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import dev.tollgate.spare.sites.CellReservations;
import dev.tollgate.spare.sites.SiteSpare;
import dev.tollgate.spare.sites.SpareMessage.Claim;
import dev.tollgate.spare.sites.SpareMessage.Claims;
import dev.tollgate.spare.sites.SpareMessage.Offers;
import dev.tollgate.spare.sites.SpareMessage.Rigid;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader's reports reach the agent of site a, where a rigid job has 55 of the 100 cores. */
class NeedlessStopsTest {
    private static final Claim JOB = new Claim("job", "t", 1, 0, Map.of("a", 55_000L), 1, false, new Rigid(1, true));

    private final OneCell cell = new OneCell(
            new Topology(
                    List.of(new Site("a", "r", 1, 100), new Site("b", "r", 1, 100)),
                    List.of(new Link("a", "b", 100, 1, 10)),
                    List.of()),
            LearnedPricing.policy());
    private final SiteSpare agent = new SiteSpare("a1", "a", 100);
    private final List<Double> speeds = new ArrayList<>();

    @BeforeEach
    void passReportsOn() {
        cell.onProbe = (site, probe) -> {
            if (site.equals("a") && probe.reservations() != null) {
                agent.hear(probe.reports().get(0), cell.now());
            }
        };
    }

    @Test
    void rigidWorkOutlastsARejectedQueryThatWouldHaveFitBesideIt() {
        assertThat(speedsBesideARejectedQuery(30)).containsOnly(1.0);
    }

    @Test
    void rigidWorkOutlastsARejectedQueryThatWouldHaveNeededItsCores() {
        assertThat(speedsBesideARejectedQuery(60)).containsOnly(1.0);
    }

    @Test
    void rigidWorkOutlastsTwoCellsReservationsThatFitBesideItTogether() {
        assertThat(speedsBesideTwoCellsInTurn(20)).containsOnly(1.0);
    }

    @Test
    void rigidWorkOutlastsTwoCellsReservationsThatFitBesideItInTurn() {
        assertThat(speedsBesideTwoCellsInTurn(40)).containsOnly(1.0);
    }

    private List<Double> speedsBesideARejectedQuery(int cores) {
        cell.at(3.99, () -> cell.deadSites.add("b"));
        cell.submit(4, Query.of("q", 60, List.of(at("a", cores), at("b", cores))), 60);
        runTheJob();
        assertThat(cell.results.get("q").outcome()).isEqualTo(Reasons.UNREACHABLE);
        return speeds;
    }

    /** The other cell's report comes just after this one's query has ended. */
    private List<Double> speedsBesideTwoCellsInTurn(int cores) {
        cell.submit(4, Query.of("q", 60, List.of(at("a", cores))), 0.03);
        cell.at(
                4.09,
                () -> agent.hear(new CellReservations(1, 1, cell.now(), Map.of("a", 1000L * cores), null), cell.now()));
        runTheJob();
        assertThat(cell.results.get("q").outcome()).isEqualTo("admit");
        return speeds;
    }

    private void runTheJob() {
        for (int tick = 0; tick < 200; tick++) {
            cell.at(tick / 20.0, () -> {
                agent.tick(OptionalLong.of(100_000), cell.now());
                Offers reply = agent.hear(new Claims(cell.now(), List.of(JOB), List.of(), List.of()), cell.now());
                if (reply != null) {
                    speeds.add(reply.offers().get(0).granted());
                }
            });
        }
        cell.runUntil(10);
    }

    private static Input at(String site, double cores) {
        return new Input("", List.of(site), 0, cores, 0, false, null, List.of(site));
    }
}
