package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.TenantLimit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder goes on with its old query for as long as it has not heard of the replacement. */
class UnheardReplacementTest {
    private final Regions regions = new Regions();

    @ParameterizedTest
    @ValueSource(ints = {NA, AP})
    void theOldRoomIsKeptUntilTheOldPromiseRunsOut(int home) {
        String old = regions.admit(regions.pinned(home, "na2", 320).withLeaseS(600));
        String blocker = regions.admit(regions.pinned(NA, "na3", 320));
        Query next = regions.pinned(home, "na3", 320).withReplaces(old).withMaxWaitS(60);
        assertThat(regions.ask(next.id(), new Request.Submit(next, 1000))).isInstanceOf(Answer.Pending.class);
        regions.renew(old);
        regions.complete(blocker);
        regions.stage.runFor(5);
        assertThat(regions.stage.reserved("na3")).isEqualTo(320_000);
        assertThat(regions.fits(regions.pinned(EU, "na2", 1))).isFalse();

        regions.stage.runFor(60);
        regions.stage.world.group(home).restore();
        regions.stage.world.group(home).elect(1, 0);
        regions.stage.runFor(520);
        assertThat(regions.fits(regions.pinned(EU, "na2", 1))).isFalse();
        regions.stage.runFor(20);
        assertThat(regions.fits(regions.pinned(EU, "na2", 320))).isTrue();
    }

    /** Its caller has a 202, since it gave the submit no time, and the answer to its renewal is lost. */
    @Test
    void theOldRoomIsKeptWhenAReplacementThatMayNotWaitIsPolledWithARenewal() {
        String old = regions.admit(regions.pinned(NA, "na2", 320).withLeaseS(600));
        Query next = regions.pinned(NA, "eu1", 320).withReplaces(old);
        Answer.Pending pending = (Answer.Pending) regions.ask(NA, new Request.Submit(next, 0));
        regions.stage.runFor(1);
        regions.renew(pending.id());
        assertThat(regions.fits(regions.pinned(NA, "na2", 320)))
                .as("the old room is given away")
                .isFalse();
    }

    @Test
    void aResumeOfAWaiterThatIsRejectedMeanwhileGetsTheRejection() {
        regions.admit(regions.pinned(NA, "na3", 320));
        Query waiter = regions.pinned(NA, "na3", 320).withMaxWaitS(2);
        regions.ask(waiter.id(), new Request.Submit(waiter, 100));
        assertThat(regions.ask(waiter.id(), new Request.Resume(waiter.id(), "successor", 5000)))
                .isInstanceOf(Answer.Conflict.class);
    }

    @Test
    void aLostBorrowerKeepsTheOldRoomPinned() {
        String old = regions.admit(regions.pinned(AP, "na2", 320).withLeaseS(600));
        regions.admit(regions.pinned(AP, "na3", 10).withReplaces(old));
        regions.stage.runFor(12);
        regions.cutOff(AP);
        regions.stage.runFor(200);
        assertThat(regions.fits(regions.pinned(NA, "na2", 1))).isFalse();
    }

    @Test
    void aLineOfReplacementsCountsOnceAgainstAStandingShare() {
        Regions limited = new Regions(new TenantLimit("default", 120.0, null, null));
        int owner = limited.ownerOf("cores:default");
        int borrower = (owner + 1) % 3;
        String site = limited.estate().site(4 * borrower).name();
        limited.cutOff(owner);
        limited.stage.runFor(120);
        String last = limited.admit(limited.pinned(borrower, site, 35));
        for (int round = 0; round < 4; round++) {
            last = limited.admit(limited.pinned(borrower, site, 35).withReplaces(last));
        }
        limited.admit(limited.pinned(borrower, site, 24));
    }

    @Test
    void aHolderCanGrowBackIntoTheRoomThatIsKeptForIt() {
        String first = regions.admit(regions.pinned(NA, "na2", 320));
        String second = regions.admit(regions.pinned(NA, "na2", 10).withReplaces(first));
        regions.admit(regions.pinned(NA, "na2", 320).withReplaces(second));
        assertThat(regions.stage.reserved("na2")).isEqualTo(320_000);
    }

    @Test
    void aReplacementThatWaitedWhileItsQueryWasResumedIsRefused() {
        String old = regions.admit(Holder.named(regions.pinned(NA, "na2", 1).withLeaseS(600), "first"));
        String blocker = regions.admit(regions.pinned(NA, "na3", 320));
        Query next = regions.pinned(NA, "na3", 320).withReplaces(old).withMaxWaitS(60);
        assertThat(regions.ask(next.id(), new Request.Submit(next, 1000))).isInstanceOf(Answer.Pending.class);

        regions.ask(old, new Request.Resume(old, "successor", 1000));
        regions.complete(blocker);

        assertThat(regions.reasonFor(next)).isEqualTo(Reasons.NOT_HELD);
        assertThat(regions.renew(old).mayRun()).isTrue();
        regions.ask(old, new Request.Cancel(old, "first"));
        regions.admit(Holder.named(regions.pinned(NA, "na3", 320).withReplaces(old), "successor"));
    }
}
