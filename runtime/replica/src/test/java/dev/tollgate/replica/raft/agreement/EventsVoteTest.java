package dev.tollgate.replica.raft.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.replica.store.StoredEvents.Difference;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventsVoteTest {
    private final EventsVote vote = new EventsVote(List.of("self", "a", "b", "c", "d"), "self");

    @Test
    void aMajorityWaitsForNobodyElse() throws InterruptedException {
        vote.compared("a", null);
        vote.compared("b", ending(Lease.State.COMPLETED));
        vote.compared("c", null);

        assertThat(vote.awaitOutcome()).isTrue();
    }

    @Test
    void nobodyCountsTwiceOrWithoutAVote() throws InterruptedException {
        List.of("a", "a", "self", "standby").forEach(name -> vote.compared(name, null));
        List.of("b", "c", "d").forEach(name -> vote.isSilent(name, "down"));

        assertThat(vote.awaitOutcome()).isFalse();
        assertThat(vote.majorityAgainst()).isNull();
    }

    @Test
    void onlyAMajorityWithOneAndTheSameEventShowsTheLeaderWrong() throws InterruptedException {
        vote.compared("a", ending(Lease.State.COMPLETED));
        vote.compared("b", ending(Lease.State.COMPLETED));
        vote.compared("c", ending(Lease.State.EXPIRED));
        assertThat(vote.majorityAgainst()).isNull();

        vote.compared("d", ending(Lease.State.COMPLETED));
        assertThat(vote.awaitOutcome()).isFalse();
        assertThat(vote.majorityAgainst()).isEqualTo(ending(Lease.State.COMPLETED));
    }

    private static Difference ending(Lease.State theirs) {
        return new Difference(
                7,
                new Event.Release(7, Instant.EPOCH, "q", Lease.State.CANCELLED, null),
                new Event.Release(7, Instant.EPOCH, "q", theirs, null));
    }
}
