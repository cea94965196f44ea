package dev.tollgate.relay.hop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FlowTest {
    private static final int MEGABYTE = 1 << 20;

    private final Flow flow = new Flow(1);

    @Test
    void aHolderThatCausesFaultsWithoutEndIsStopped() {
        int faults = 0;
        while (faults < 1000 && sends("c", 1, faults, 0, false)) {
            faults++;
        }
        assertThat(faults).isEqualTo(2 + Flow.MOST_LOST_BYTES / MEGABYTE);
    }

    @Test
    void oneSitesLossesDoNotCostAnotherItsRead() {
        assertThat(sends("c", 1, 0, 0, false)).isTrue();
        assertThat(sends("b", 2, 0, 0, false)).isFalse();
        flow.tryCount(0, route("c", 1, 1), new ReadRoute.Allowance(MEGABYTE, 0), false);
        assertThat(sends("b", 2, 0, 0, false)).isTrue();
    }

    @Test
    void aRestartOfTheReadersRelayGivesBackOnlyWhatItNeverConfirmedAndOnlyToRanges() {
        assertThat(sends("c", 1, 0, 0, true)).isTrue();
        assertThat(sends("c", 2, 0, 0, false)).isFalse();
        assertThat(sends("c", 2, 0, 0, true)).isTrue();
        assertThat(sends("c", 2, 0, MEGABYTE, true)).isFalse();
        assertThat(sends("c", 3, 0, 0, true)).isFalse();
    }

    @Test
    void aReadThatIsStillOpenToADeadRelayIsGivenBackOnce() {
        Flow.Receiver dead = flow.tryCount(MEGABYTE, route("c", 1, 0), new ReadRoute.Allowance(MEGABYTE, 0), false);
        assertThat(sends("c", 2, 0, 0, false)).isTrue();
        dead.refund(MEGABYTE);
        assertThat(sends("c", 2, 0, 0, false)).isFalse();
    }

    /** The whole allowance. */
    private boolean sends(String site, long tallyId, int faults, long usedBytes, boolean range) {
        Flow.Receiver receiver = flow.tryCount(
                MEGABYTE, route(site, tallyId, faults), new ReadRoute.Allowance(MEGABYTE, usedBytes), range);
        if (receiver != null) {
            receiver.sent(MEGABYTE);
        }
        return receiver != null;
    }

    private static ReadRoute route(String site, long tallyId, int faults) {
        return ReadRoute.of("q", null, List.of(new ReadRoute.Stop(site, null, 0, null)))
                .tallied(new ReadRoute.Tally(tallyId, faults));
    }
}
