package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.CapacityView;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

class OccupancyTest {
    private static final Site OPEN = new Site("a", "r", 2, 8);

    private final Occupancy ofFencedCell = new Occupancy(new CapacityView(
            List.of(),
            List.of(new CapacityView.CellView("all", 0, false, null, true, 0, 0, 0, 0, List.of(), List.of())),
            List.of()));

    @Test
    void aFencedCellsSiteIsNotCalledDrained() {
        Estate draining = estate(new Site("a", "r", 2, 8, Site.State.DRAINING));

        assertThat(ofFencedCell.unsettled(draining, draining))
                .singleElement()
                .asString()
                .contains("fenced");
        assertThat(ofFencedCell.unsettled(estate(OPEN), estate(new Site("a", "r", 1, 8))))
                .hasSize(1);
    }

    @Test
    void aFencedCellsSiteThatIsNotLoweredHoldsNothingUp() {
        assertThat(ofFencedCell.unsettled(estate(OPEN), estate(OPEN))).isEmpty();
    }

    @Test
    void aDrainingSiteIsNotEmptyWhileWorkRunsThereOnSpare() {
        Estate draining = estate(new Site("a", "r", 2, 8, Site.State.DRAINING));
        Occupancy occupancy = new Occupancy(new CapacityView(
                List.of(new CapacityView.ResourceView(
                        "a", 0, 0, 0, 0, 0, "all", true, CapacityView.Figures.FRESH, null, 0, 0, 7000)),
                List.of(new CapacityView.CellView("all", 0, true, null, false, 0, 0, 0, 0, List.of(), List.of())),
                List.of()));

        assertThat(occupancy.unsettled(estate(OPEN), draining))
                .containsExactly("a: 7 cores to go, 7 cores of that on spare");
    }

    @Test
    void aDrainingSiteIsNotEmptyWhileACellThatMayUseItsSpareIsSilent() {
        Estate draining = estate(new Site("a", "r", 2, 8, Site.State.DRAINING));

        assertThat(besideASilentCell(false).unsettled(estate(OPEN), draining))
                .containsExactly("a: work of the silent cell far may run there on spare");
        assertThat(besideASilentCell(true).unsettled(estate(OPEN), draining)).isEmpty();
    }

    @Test
    void aDrainingSiteIsNotEmptyUntilAFencedCellsLeasesHaveEnded() {
        Estate draining = estate(new Site("a", "r", 2, 8, Site.State.DRAINING));

        assertThat(besideASilentCell(true, 600).unsettled(estate(OPEN), draining))
                .containsExactly("a: work of the fenced cell far may run there on spare for 600 s more");
    }

    private static Occupancy besideASilentCell(boolean fenced) {
        return besideASilentCell(fenced, 0);
    }

    private static Occupancy besideASilentCell(boolean fenced, long leasesEndInS) {
        return new Occupancy(new CapacityView(
                List.of(new CapacityView.ResourceView(
                        "a", 0, 0, 0, 0, 0, "all", true, CapacityView.Figures.FRESH, null, 0, 0, 0)),
                List.of(
                        new CapacityView.CellView("all", 0, true, null, false, 0, 0, 0, 0, List.of(), List.of()),
                        new CapacityView.CellView(
                                "far", 0, false, null, fenced, 0, 0, 0, 0, List.of(), List.of(), leasesEndInS)),
                List.of()));
    }

    private static Estate estate(Site site) {
        return new Estate(ClusterConfig.found(new Topology(List.of(site), List.of())));
    }
}
