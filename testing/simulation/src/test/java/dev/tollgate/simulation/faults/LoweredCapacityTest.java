package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Request;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A loan that was made under a higher capacity takes no new work until the whole resource fits the lower one. */
class LoweredCapacityTest {
    private static final int NA = 0;
    private static final int EU = 1;
    private static final int AP = 2;

    private final Stage stage = new Stage(3, 1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBorrowerDoesNotRefillItsLoanWhileTheOwnerIsSilent(boolean elects) {
        take("own@eu1", 160);
        take("borrowed@ap0", 96);
        shrink(4);
        stage.runFor(10);
        stage.world.group(EU).stop();
        stage.runFor(1);
        ask(AP, new Request.Complete("borrowed@ap0", null));
        stage.runFor(1);
        if (elects) {
            stage.world.group(AP).elect(1, 0);
        }
        take("again@ap0", 96);
        assertThat(stage.reserved("eu1")).isEqualTo(160_000);
    }

    @Test
    void twoBorrowersDoNotBothRefillTheirLoans() {
        take("first@na0", 120);
        take("first@ap0", 120);
        stage.world.group(NA).leader().setHearsMessages(false);
        stage.world.group(AP).leader().setHearsMessages(false);
        stage.runFor(1);
        ask(NA, new Request.Complete("first@na0", null));
        ask(AP, new Request.Complete("first@ap0", null));
        stage.runFor(1);
        stage.world.group(EU).stop();
        stage.world.group(NA).elect(1, 0);
        stage.world.group(AP).elect(1, 0);
        shrink(4);
        stage.runFor(1);
        take("second@na0", 120);
        take("second@ap0", 120);
        assertThat(stage.reserved("eu1")).isLessThanOrEqualTo(128_000);
    }

    @Test
    void aCellThatHasNotHeardThatASiteIsClosedPlacesNothingThere() {
        take("first@ap0", 96);
        stage.world.setNewsLateness(60_000_000);
        stage.runFor(1);
        ask(AP, new Request.Complete("first@ap0", null));
        shrink(0);
        stage.runFor(6);
        take("second@ap0", 96);
        assertThat(stage.reserved("eu1")).isZero();
    }

    @Test
    void theLoanIsUsedAgainOnceTheResourceFits() {
        take("own@eu1", 160);
        take("borrowed@ap0", 96);
        shrink(4);
        ask(EU, new Request.Complete("own@eu1", null));
        ask(AP, new Request.Complete("borrowed@ap0", null));
        stage.runFor(1);
        take("again@ap0", 128);
        assertThat(stage.reserved("eu1")).isEqualTo(128_000);
    }

    private void take(String id, double cores) {
        Input input = new Input("", List.of("eu1"), 0, cores, 0, false, null, List.of("eu1"));
        stage.submit(Query.of(id, 8, List.of(input)).withValue(1e9).withLeaseS(60));
        stage.runFor(3);
    }

    private void shrink(int servers) {
        Topology before = stage.estate.topology();
        List<Site> sites = before.sites().stream()
                .map(site -> site.name().equals("eu1") ? new Site("eu1", "eu", servers, 32) : site)
                .toList();
        ask(NA, new Request.Amend(new Topology(sites, before.links()), 1));
    }

    private void ask(int cell, Request request) {
        stage.world.group(cell).leader().request(request, answer -> {});
    }
}
