package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Site;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites and budgets change owners, more than once and past lost cells. */
class MovesTest {
    private static final List<String> EUROPE = List.of("eu0", "eu1", "eu2", "eu3");

    private Regions regions = new Regions();

    @Test
    void aFencedOwnerThatWasOutwaitedIsNotWaitedForAtTheNextMove() {
        regions.loseAndFence(EU);
        regions.move(AP, EUROPE, List.of(), 5);
        regions.stage.runFor(8);
        assertThat(regions.fits(regions.pinned(AP, "eu2", 320))).isTrue();

        regions.move(NA, List.of("eu2"), List.of(), null);
        assertThat(regions.fits(regions.pinned(NA, "eu2", 320))).isTrue();
    }

    @Test
    void anOwnerThatHadDrainedIsNotWaitedForOnceItIsLost() {
        regions.move(AP, List.of("eu3"), List.of(), null);
        String running = regions.admit(regions.pinned(AP, "eu3", 100).withLeaseS(600));
        regions.move(NA, List.of("eu3"), List.of(), null);
        regions.loseAndFence(EU);
        regions.stage.world.group(NA).elect(1, 0);
        regions.stage.runFor(2);
        int moves = regions.estate().moves().size();

        regions.move(AP, List.of(), List.of(), 60);
        assertThat(regions.estate().moves()).as("nothing is closed again").hasSize(moves);
        assertThat(regions.fits(regions.pinned(NA, "eu3", 221))).isFalse();
        regions.complete(running);
        regions.stage.runFor(1);
        assertThat(regions.fits(regions.pinned(NA, "eu3", 320))).isTrue();
    }

    @Test
    void theDefaultWaitIsShortenedFromThenOnWhoeverHasTheSiteByNow() {
        regions.loseAndFence(EU);
        regions.move(AP, EUROPE, List.of(), null);
        regions.move(NA, List.of("eu2"), List.of(), null);
        regions.stage.runFor(100);

        regions.move(NA, List.of("eu2"), List.of(), 20);
        regions.stage.runFor(10);
        assertThat(regions.fits(regions.pinned(NA, "eu2", 1))).isFalse();
        regions.stage.runFor(12);
        assertThat(regions.fits(regions.pinned(NA, "eu2", 320))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0, 100", "0, 320", "1, 100", "1, 320", "2, 100", "2, 320"})
    void aReplacementTakesOverRoomAtASiteThatHasMoved(int home, int cores) {
        String old = regions.admit(regions.pinned(home, "na3", 290));
        regions.move(AP, List.of("na3"), List.of(), null);

        String next = regions.admit(regions.pinned(home, "na3", cores).withReplaces(old));
        regions.complete(old);
        regions.stage.runFor(2);
        assertThat(regions.fits(regions.pinned(AP, "na3", 321 - cores))).isFalse();
        assertThat(cores == 320 || regions.fits(regions.pinned(AP, "na3", 320 - cores)))
                .isTrue();
        regions.complete(next);
        regions.stage.checkRecovery();
    }

    @Test
    void aSiteThatHasMovedAndIsRetiredStillShowsWhatRunsThere() {
        regions.admit(regions.pinned(EU, "eu2", 80).withLeaseS(600));
        regions.move(NA, List.of("eu2"), List.of(), null);
        regions.editSite("eu2", 10, Site.State.RETIRED);
        assertThat(regions.stage
                        .world
                        .group(NA)
                        .leader()
                        .peek()
                        .withheld()[regions.estate().resourceIndex("eu2")])
                .isEqualTo(80_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void whatALostCellSpentStaysSpentUntilTheDayIsOver(int lost) {
        regions = new Regions(Regions.withDailyBudget("default", 25));
        int heir = (lost + 1) % 3;
        assertThat(spend(lost)).isEqualTo(25);
        regions.loseAndFence(lost);
        if (regions.ownerOf("usd-day:default") == lost) {
            regions.move(heir, List.of(), List.of("default"), 5);
        }
        regions.stage.runFor(120);
        assertThat(spend(heir)).isZero();

        regions.passADay();
        assertThat(spend(heir)).isEqualTo(25);
    }

    @Test
    void aLostOwnerMayHaveSpentMoreThanTheBudgetThatItLeft() {
        regions = new Regions(Regions.withDailyBudget("default", 25));
        int owner = regions.ownerOf("usd-day:default");
        int heir = (owner + 1) % 3;
        assertThat(spend(owner)).isEqualTo(25);
        regions.setTenants(Regions.withDailyBudget("default", 5));
        regions.loseAndFence(owner);
        regions.move(heir, List.of(), List.of("default"), 5);
        regions.setTenants(Regions.withDailyBudget("default", 25));
        regions.stage.runFor(10);
        assertThat(spend(heir)).isZero();

        regions.setTenants();
        assertThat(spend(heir)).as("once the budget is lifted").isEqualTo(30);
    }

    /** Returns the dollars that were admitted. */
    private long spend(int cell) {
        return IntStream.range(0, 30)
                .filter(query -> regions.fits(regions.costing(cell, 1 - 1e-5)))
                .count();
    }
}
