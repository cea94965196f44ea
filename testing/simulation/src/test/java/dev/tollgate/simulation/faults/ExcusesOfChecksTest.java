package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.LimitsOfChecksTest.assertCaught;
import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;

import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.model.Query;
import dev.tollgate.simulation.invariants.HoldersFit;
import dev.tollgate.simulation.invariants.NeverOverbooked;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Planted bugs that look like what a check excuses. Each script passes without its bug. */
class ExcusesOfChecksTest {
    @Test
    void roomThatARenewalOfAReplacementFreesAtLevelThree() {
        Regions regions = new Regions(HoldersFit.class);
        Query old = regions.pinned(NA, "na1", 320).withLeaseS(600);
        regions.stage.submit(old);
        regions.stage.runFor(1);
        String next = regions.admit(regions.pinned(NA, "na2", 320).withReplaces(old.id()));
        regions.stage.world.setTampering(PlantedBugs.inEntries(
                entry -> entry instanceof Entry.Renew ? new Entry.Complete(old.id(), null) : entry));
        regions.ask(next, new Request.Renew(next));
        regions.stage.submit(regions.pinned(NA, "na1", 320));
        assertCaught(HoldersFit.class, () -> regions.stage.runFor(1));
    }

    @Test
    void anHeirThatFreesWhatTheLapsedTermDidNotList() {
        freeALostBorrowersRoom(true, false);
        assertCaught(NeverOverbooked.class, () -> freeALostBorrowersRoom(false, false));
    }

    @Test
    void anHeirThatFreesWhatIsPinned() {
        assertCaught(NeverOverbooked.class, () -> freeALostBorrowersRoom(true, true));
    }

    /** The borrower's books keep the lease past its promise, and the heir frees all of the site after its write-off. */
    private static void freeALostBorrowersRoom(boolean listed, boolean pinned) {
        Regions regions = new Regions(NeverOverbooked.class);
        String id = regions.admit(regions.pinned(NA, "eu1", 200).withLeaseS(30));
        regions.move(AP, List.of("eu1"), List.of(), null);
        regions.stage.world.setTampering(PlantedBugs.inEntries(entry -> {
            if (entry instanceof Entry.GrantTerm grant && !listed) {
                return new Entry.GrantTerm(grant.borrower(), listingNothing(grant.request()));
            }
            return entry instanceof Entry.TermOver ? new Entry.Barrier() : entry;
        }));
        regions.admit(regions.pinned(NA, "ap1", 1).withLeaseS(30));
        regions.stage.runFor(10);
        regions.stage.world.group(EU).stop();
        regions.cutOff(NA);
        for (int renewals = 0; renewals < 20; renewals++) {
            regions.ask(NA, new Request.Renew(id));
            regions.stage.runFor(5);
        }
        plant(regions, AP, new Entry.Withhold(regions.estate().resourceIndex("eu1"), 0));
        plant(regions, NA, new Entry.Pin(id, pinned ? Long.MAX_VALUE : 0));
        regions.admit(regions.pinned(AP, "eu1", 320));
    }

    /** In place of a barrier, so that no holder is told anything. */
    private static void plant(Regions regions, int cell, Entry planted) {
        regions.stage.world.setTampering(
                PlantedBugs.inEntries(entry -> entry instanceof Entry.Barrier ? planted : entry));
        regions.ask(cell, new Request.Sync());
    }

    private static TermRequest listingNothing(TermRequest asked) {
        return new TermRequest(
                asked.leader(),
                asked.stamp(),
                asked.lapses(),
                asked.version(),
                asked.clockMs(),
                asked.pins(),
                asked.dateMs());
    }
}
