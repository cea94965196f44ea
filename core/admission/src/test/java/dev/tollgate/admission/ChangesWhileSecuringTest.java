package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Event;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The topology changes while a query waits for its probe, which takes 100 ms. */
class ChangesWhileSecuringTest {
    private static final double LONG_S = 1000;

    private final OneCell cell = new OneCell(estate(100), LearnedPricing.policy());

    ChangesWhileSecuringTest() {
        cell.halfTrip = 50 * Timeline.MILLISECOND;
    }

    @Test
    void aReplacementThatNoLongerFitsTheSiteIsLoggedAsAShrink() {
        cell.submit(0, query("old", 18), LONG_S);
        cell.submit(1, query("smaller", 9).withReplaces("old"), LONG_S);
        amend(1.02, 1, estate(4));
        cell.runUntil(4);

        assertThat(cell.results.get("smaller").outcome()).isEqualTo("admit");
        assertThat(admissionOf("smaller").shrinks()).isTrue();
    }

    private void amend(double atS, long baseVersion, Topology topology) {
        cell.at(atS, () -> cell.leader.request(new Request.Amend(topology, baseVersion), answer -> {}, cell.now()));
    }

    private Event.Admit admissionOf(String id) {
        return cell.history.events().stream()
                .filter(Event.Admit.class::isInstance)
                .map(Event.Admit.class::cast)
                .filter(admit -> admit.id().equals(id))
                .findFirst()
                .orElseThrow();
    }

    private static Query query(String id, double cores) {
        return Query.of(id, 100, List.of(Input.of(List.of("a"), 0, cores))).withValue(1000);
    }

    private static Topology estate(int cores) {
        return new Topology(
                List.of(new Site("a", "r", 1, cores)),
                List.of(),
                List.of(TenantLimit.named("other")
                        .guaranteedCores(Map.of("a", 0.25))
                        .build()));
    }
}
