package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Request;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.Query;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two queries of 150 cores run at eu1. A replacement for one needs healthy cores, whichever cell owns the site by then. */
class MovedSitesHealthTest {
    @ParameterizedTest
    @CsvSource({"0, 150, false", "0, 50, false", "200, 150, false", "200, 100, false", "200, 50, true", "300, 150, true"
    })
    void aReplacementFitsTheHealthyCoresOrIsRefused(int healthy, int cores, boolean admitted) {
        for (int owner : new int[] {Regions.EU, NA, AP}) {
            assertThat(replaces(new Regions(), owner, healthy, cores))
                    .as("owned by cell " + owner)
                    .isEqualTo(admitted);
        }
    }

    /** The former owner has not yet heard the heir's figures, so the site seems unused under its new index. */
    @ParameterizedTest
    @CsvSource({"0, 150", "0, 50", "100, 150"})
    void norIsOneAdmittedJustAsTheSiteMovesAway(int healthy, int cores) {
        for (int afterMs = 0; afterMs <= 400; afterMs += 20) {
            Regions regions = new Regions();
            String old = regions.admit(regions.pinned(NA, "na1", 150).withLeaseS(8));
            regions.stage.world.setHealthyMillicores(regions.stage.estate.siteIndex("na1"), healthy * 1000L);
            Request move = new Request.Assign(
                    "ap",
                    new Assignment(false, List.of("na1"), List.of(), null, null),
                    regions.estate().charter().version());
            regions.stage.world.group(NA).leader().request(move, answer -> {});
            regions.stage.runFor(afterMs / 1000.0);
            Query next = regions.pinned(NA, "na1", cores).withLeaseS(8).withReplaces(old);
            assertThat(regions.submit(next).mayRun())
                    .as(afterMs + " ms after the move")
                    .isFalse();
            assertThat(regions.estate().cellOfSite(regions.estate().siteIndex("na1")))
                    .isEqualTo(AP);
        }
    }

    private static boolean replaces(Regions regions, int owner, int healthy, int cores) {
        String old = regions.admit(regions.pinned(NA, "eu1", 150).withLeaseS(600));
        regions.admit(regions.pinned(NA, "eu1", 150).withLeaseS(600));
        if (owner != Regions.EU) {
            regions.move(owner, List.of("eu1"), List.of(), null);
        }
        regions.stage.runFor(5);
        regions.stage.world.setHealthyMillicores(regions.stage.estate.siteIndex("eu1"), healthy * 1000L);
        return regions.submit(regions.pinned(NA, "eu1", cores).withLeaseS(600).withReplaces(old))
                .mayRun();
    }
}
