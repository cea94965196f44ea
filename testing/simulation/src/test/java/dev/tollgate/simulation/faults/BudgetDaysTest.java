package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.admission.status.Problems;
import dev.tollgate.ledger.Batch;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Tampering;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A budget is whole again each day, and no sooner, whatever becomes of a cell or of one machine's date. */
class BudgetDaysTest {
    private final Regions regions = new Regions(Regions.withDailyBudget("default", 1));
    private final int owner = regions.ownerOf("usd-day:default");
    private final int borrower = (owner + 1) % 3;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void yesterdaysBillsAreGoneAtMidnight(boolean throughTheOwner) {
        assertThat(spends(throughTheOwner ? owner : borrower, 0.9)).isTrue();
        regions.stage.world.moveDateOn(Duration.ofMillis(Regions.DAY_MS - 10_000 - regions.stage.world.wallMs()));
        regions.stage.runFor(5);
        assertThat(spends(owner, 0.3)).isFalse();
        regions.stage.runFor((Regions.DAY_MS - regions.stage.world.wallMs()) / 1e3 + 0.01);
        assertThat(spends(owner, 0.99)).isTrue();
    }

    @Test
    void yesterdaysBillsStayForAMinuteWhileASilentCellMayStillBillYesterday() {
        assertThat(spends(owner, 0.7)).isTrue();
        moveToBeforeMidnight(10);
        regions.stage.world.setMuted(borrower, true);
        regions.stage.runFor(15);
        assertThat(spends(owner, 0.31)).isFalse();
        regions.stage.runFor(50);
        assertThat(spends(owner, 0.31)).isFalse();
        regions.stage.runFor(6);
        assertThat(spends(owner, 0.7)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {-25, 25})
    void aLeadersClockThatIsSlightlyWrongBeginsTheDayNeitherEarlyNorLate(int errorS) {
        assertThat(spends(owner, 0.9)).isTrue();
        moveToBeforeMidnight(10);
        regions.stage.world.groups().forEach(group -> group.leader().jumpWallClock(errorS * 1000L));
        regions.stage.runFor(5);
        assertThat(spends(borrower, 0.3)).isFalse();
        regions.stage.runFor(6);
        assertThat(spends(borrower, 0.99)).isTrue();
    }

    @Test
    void whatACutOffCellBorrowedIsBackTheNextDayButForItsShare() {
        assertThat(spends(borrower, 0.8)).isTrue();
        regions.cutOff(borrower);
        regions.stage.runFor(120);
        assertThat(spends(owner, 0.3)).isFalse();
        for (int day = 1; day <= 2; day++) {
            moveTo(Duration.ofDays(day).plusMinutes(2));
            assertThat(spends(owner, 0.89)).isTrue();
            // The borrower hears too few sites. Its slowest agent's clock loses 0.5%, and is trusted only to a further
            // 1%.
            moveTo(Duration.ofSeconds(Math.round(day * 86_400 / 0.995 / 0.99)).plusMinutes(1));
            assertThat(spends(borrower, 0.11)).isFalse();
            assertThat(spends(borrower, 0.09)).isTrue();
        }
        regions.stage.world.network().heal();
        regions.passADay();
        assertThat(spends(borrower, 0.99)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 400, -2})
    void oneMachinesDateMovesNoBillAndIsNamed(int days) {
        assertThat(spends(owner, 0.9)).isTrue();
        LeaderProcess leader = regions.stage.world.group(owner).leader();
        leader.jumpWallClock(days * Regions.DAY_MS);
        regions.stage.runFor(15);
        assertThat(spends(owner, 0.9)).isFalse();
        assertThat(spends(owner, 0.01)).isTrue();
        assertThat(Problems.seenBy(regions.estate(), leader.peek()))
                .singleElement()
                .asString()
                .contains(Math.abs(days) + " days " + (days > 0 ? "ahead" : "behind"));

        leader.jumpWallClock(-days * Regions.DAY_MS);
        regions.stage.runFor(1);
        assertThat(spends(owner, 0.9)).isFalse();
        assertThat(Problems.seenBy(regions.estate(), leader.peek())).isEmpty();
        assertThat(regions.stage.admitted)
                .allSatisfy(admitted -> assertThat(admitted.event().time().toEpochMilli())
                        .isCloseTo(admitted.at() / 1000, within(1000L)));
    }

    @Test
    void norDoesTheDateOfAnOpening() {
        assertThat(spends(owner, 0.9)).isTrue();
        regions.stage.world.setTampering(new Tampering() {
            @Override
            public Batch logged(Batch batch) {
                return batch.seq() == 0 ? Batch.opening(batch.epoch(), batch.timeMs() + 400 * Regions.DAY_MS) : batch;
            }
        });
        regions.stage.world.group(owner).elect(1, 0);
        regions.stage.runFor(1);
        assertThat(spends(owner, 0.9)).isFalse();
    }

    private void moveTo(Duration date) {
        regions.stage.world.moveDateOn(date.minusMillis(regions.stage.world.wallMs()));
        regions.stage.runFor(15);
    }

    private void moveToBeforeMidnight(int seconds) {
        regions.stage.world.moveDateOn(
                Duration.ofMillis(Regions.DAY_MS - seconds * 1000L - regions.stage.world.wallMs()));
    }

    private boolean spends(int cell, double usd) {
        return regions.fits(regions.costing(cell, usd));
    }

    @Test
    void anIdleCellsNextLeaderKnowsTheDateThoughNoSiteAnswers() {
        regions.stage.runFor(120);
        regions.stage.world.setTampering(PlantedBugs.inEchoes(echo -> List.of()));
        regions.stage.world.group(owner).elect(1, 0);
        regions.stage.runFor(2);

        assertThat(regions.fits(regions.pinned(owner, "na1", 1))).isFalse();
        assertThat(regions.stage.world.group(owner).books().dateMs())
                .isCloseTo(regions.stage.world.wallMs(), within(1000L));
    }
}
