package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.testing.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What is admitted to a site that loses workers, and what its holders are told. */
class SiteHealthTest {
    private final Regions regions = new Regions();

    @Test
    void twoBorrowersTogetherStayWithinTheLiveWorkers() {
        regions.fits(regions.pinned(EU, "na1", 1));
        regions.fits(regions.pinned(AP, "na1", 1));
        regions.admit(regions.pinned(NA, "na1", 140).withLeaseS(60));
        regions.stage.runFor(3);
        regions.stage.world.setHealthyMillicores(regions.estate().siteIndex("na1"), 160_000);
        regions.stage.submit(regions.pinned(EU, "na1", 16));
        regions.stage.submit(regions.pinned(AP, "na1", 16));
        regions.stage.runFor(5);
        assertThat(regions.stage.reserved("na1")).isEqualTo(156_000);
    }

    @Test
    void lostWorkersTakeTheirShareOfMemoryFromBorrowersToo() {
        regions.edit(site -> site.withResources(Map.of("memory_gb", 320.0)), links -> links);
        regions.fits(withMemory(EU, 1));
        regions.fits(withMemory(AP, 1));
        regions.admit(withMemory(NA, 140).withLeaseS(60));
        regions.stage.runFor(3);
        regions.stage.world.setHealthyMillicores(regions.estate().siteIndex("na1"), 160_000);
        regions.stage.submit(withMemory(EU, 16));
        regions.stage.submit(withMemory(AP, 16));
        regions.stage.runFor(5);
        int memory = regions.estate().resourceIndex("na1/memory_gb");
        assertThat(regions.stage.world.groups().stream()
                        .mapToLong(group -> group.books().reserved(memory))
                        .sum())
                .isEqualTo(156_000);
    }

    private Query withMemory(int cell, double gb) {
        Query query = regions.pinned(cell, "na1", 1);
        return query.withInputs(List.of(query.inputs().get(0).withResources(Map.of("memory_gb", gb))));
    }

    @Test
    void aHolderHearsThatItsRetiredSiteIsDown() {
        String id = regions.admit(regions.pinned(NA, "eu3", 1).withLeaseS(60));
        regions.editSite("eu3", 10, Site.State.RETIRED);
        assertThat(regions.renew(id).lease().down()).isEmpty();
        regions.stage.world.setSiteDown(regions.estate().siteIndex("eu3"), true);
        regions.stage.runFor(5);
        assertThat(regions.renew(id).lease().down()).containsExactly("eu3");
    }

    @Test
    @KnownBug("NEW2482")
    void aNewLeaderStillSaysThatItIsDown() {
        String id = regions.admit(regions.pinned(NA, "eu3", 1).withLeaseS(60));
        regions.stage.world.setSiteDown(regions.estate().siteIndex("eu3"), true);
        regions.stage.runFor(5);
        regions.stage.world.group(NA).elect(1, 0);
        assertThat(regions.renew(id).lease().down()).containsExactly("eu3");
    }

    @Test
    void andThatItsRemovedLinkIsCut() {
        String id = regions.admit(regions.streaming(NA, "na0", "na1", 1));
        regions.edit(
                site -> site,
                links -> links.stream()
                        .filter(link -> !(link.a() + link.b()).equals("na0na1"))
                        .toList());
        assertThat(regions.renew(id).lease().down()).isEmpty();
        regions.stage.world.network().setCut(0, 1, true);
        regions.stage.runFor(5);
        assertThat(regions.renew(id).lease().down()).containsExactly("na0>na1");
    }

    @Test
    void aRetiredSiteThatOnlyGetsAQuerysOutputIsStillWatched() {
        Regions regions = new Regions();
        Input input = new Input("", List.of("na0"), 0, 1, 1, false, null, List.of("na0"));
        String id = regions.admit(Query.builder("q@na0", 600, List.of(input))
                .value(1e9)
                .resultSite("na1")
                .leaseS(600)
                .build());
        regions.editSite("na1", 10, Site.State.RETIRED);

        regions.stage.world.setSiteDown(1, true);
        regions.stage.runFor(3);

        assertThat(regions.renew(id).lease().down()).contains("na1");
    }
}
