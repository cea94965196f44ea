package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Of a site's 320 cores 100 are guaranteed, and 200 are held by a query from before a change of guarantees. */
class OverdraftTest {
    private static final TenantLimit DASHBOARD = Regions.guaranteed("dashboard", "na1", 100);

    enum Change {
        LOWERED,
        REMOVED,
        FIRST_MADE,
        GIVEN_TO_ANOTHER,
        GIVEN_TO_ONE_THAT_HAD_IT_BEFORE,
        LOWERED_AND_MOVED
    }

    private Regions regions;
    private String old;

    static Stream<Arguments> changesAndHolders() {
        return Stream.of(Change.values()).flatMap(change -> Stream.of(NA, EU).map(cell -> Arguments.of(change, cell)));
    }

    @ParameterizedTest
    @MethodSource("changesAndHolders")
    void ofCellsThatRaceForTheRestOneHasItAndTheGuaranteeHoldsMeanwhile(Change change, int holder) {
        start(change, holder);
        List<Query> race = Stream.of(NA, EU, AP)
                .map(cell -> regions.pinned(cell, "na1", 20).withTenant("new").withLeaseS(600))
                .toList();
        race.forEach(regions.stage::submit);
        regions.stage.runFor(0.1);
        regions.complete(regions.admit(regions.pinned(AP, "na1", 100).withTenant("dashboard")));
        regions.stage.runFor(3);

        assertThat(race).filteredOn(query -> regions.read(query.id()).mayRun()).hasSize(1);
        regions.complete(old);
        regions.stage.runFor(1);
        assertThat(regions.fits(regions.pinned(AP, "na1", 150).withTenant("new")))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"LOWERED, 0", "LOWERED, 1", "REMOVED, 0", "REMOVED, 1", "FIRST_MADE, 0", "FIRST_MADE, 1"})
    void theOldQueryCanStillBeReplacedByALargerOne(Change change, int holder) {
        start(change, holder);
        regions.admit(regions.pinned(holder, "na1", 210).withTenant("etl").withReplaces(old));
        assertThat(regions.fits(regions.pinned(AP, "na1", 100).withTenant("dashboard")))
                .isTrue();
    }

    private void start(Change change, int holder) {
        regions = change == Change.FIRST_MADE
                ? new Regions()
                : new Regions(DASHBOARD, Regions.guaranteed("etl", "na1", 200));
        if (change == Change.GIVEN_TO_ONE_THAT_HAD_IT_BEFORE) {
            regions.setTenants(DASHBOARD, Regions.guaranteed("new", "na1", 200));
            regions.setTenants(DASHBOARD, Regions.guaranteed("etl", "na1", 200));
        }
        old = regions.admit(regions.pinned(holder, "na1", 200).withTenant("etl").withLeaseS(600));
        switch (change) {
            case LOWERED, LOWERED_AND_MOVED -> regions.setTenants(DASHBOARD, Regions.guaranteed("etl", "na1", 50));
            case REMOVED, FIRST_MADE -> regions.setTenants(DASHBOARD);
            case GIVEN_TO_ANOTHER, GIVEN_TO_ONE_THAT_HAD_IT_BEFORE ->
                regions.setTenants(DASHBOARD, Regions.guaranteed("new", "na1", 200));
        }
        if (change == Change.LOWERED_AND_MOVED) {
            regions.move(AP, List.of("na1"), List.of(), null);
        }
    }
}
