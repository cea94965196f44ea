package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Request;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.TenantLimit;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With probes and loans on time, a query that fits needs no long wait. Only virtual time can show that on any machine. */
class PromptAdmissionsTest {
    private final Regions regions = new Regions(new TenantLimit("etl", 20.0, null, null));

    @Test
    void cellsThatRaceForAQuotaGetExactlyAllOfItWithinAShortWait() {
        List<Query> racers = IntStream.range(0, 20)
                .mapToObj(
                        i -> (i % 2 == 0 ? regions.pinned(Regions.NA, "na0", 4) : regions.pinned(Regions.EU, "eu0", 4))
                                .withTenant("etl")
                                .withMaxWaitS(3))
                .toList();
        racers.forEach(query -> regions.stage
                .world
                .group(regions.estate().homeOf(query.id()))
                .leader()
                .request(new Request.Submit(query, 10_000), answer -> {}));
        regions.stage.runFor(6);

        assertThat(racers.stream().map(regions::reasonFor))
                .filteredOn(reason -> !reason.equals("admitted"))
                .hasSize(15)
                .containsOnly(Reasons.OVER_QUOTA);
    }

    @ParameterizedTest
    @ValueSource(ints = {Regions.NA, Regions.EU, Regions.AP})
    void anyCellFillsAQuotaAndThenASiteWithQueriesThatMayNotWait(int cell) {
        IntStream.range(0, 5)
                .forEach(i -> regions.admit(
                        regions.pinned(cell, "eu0", 4).withTenant("etl").withLeaseS(600)));
        IntStream.range(0, 15)
                .forEach(i -> regions.admit(regions.pinned(cell, "eu0", 20).withLeaseS(600)));

        assertThat(regions.reasonFor(regions.pinned(cell, "eu0", 1))).isEqualTo(Reasons.NO_CAPACITY);
    }

    @ParameterizedTest
    @ValueSource(ints = {Regions.NA, Regions.EU, Regions.AP})
    void anyCellHasEveryOtherKindOfLimitAtOnce(int cell) {
        Regions limited = new Regions(
                new TenantLimit("mover", null, 1.0, null),
                new TenantLimit("*", 8.0, null, null),
                Regions.guaranteed("promised", "eu1", 300),
                Regions.withDailyBudget("spender", 0.2));

        for (int i = 0; i < 2; i++) {
            limited.admit(limited.streaming(cell, "na0", "na1", 0.4).withTenant("mover"));
            limited.admit(limited.pinned(cell, "eu0", 4).withTenant("unlisted" + i));
            limited.admit(limited.pinned(cell, "eu1", 150).withTenant("promised"));
            limited.admit(limited.costing(cell, 0.09).withTenant("spender"));
        }
    }

    @Test
    void aLimitThatIsLiftedAfterItsOwnersFenceBindsNoLonger() {
        int owner = regions.ownerOf("cores:etl");
        regions.loseAndFence(owner);
        regions.setTenants();

        regions.admit(
                (owner == Regions.NA ? regions.pinned(Regions.EU, "eu0", 30) : regions.pinned(Regions.NA, "na0", 30))
                        .withTenant("etl"));
    }

    @Test
    void whatIsReleasedAfterAWorkersLossIsFreeAtOnce() {
        String running = regions.admit(regions.pinned(Regions.NA, "na0", 224));
        regions.stage.world.setHealthyMillicores(regions.estate().siteIndex("na0"), 160_000);
        assertThat(regions.reasonFor(regions.pinned(Regions.NA, "na0", 10))).isEqualTo(Reasons.NO_CAPACITY);

        regions.complete(running);
        regions.admit(regions.pinned(Regions.NA, "na0", 160));
    }
}
