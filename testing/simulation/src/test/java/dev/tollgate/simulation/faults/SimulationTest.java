package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Batch;
import dev.tollgate.model.Query;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.simulation.invariants.Invariant;
import dev.tollgate.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    @Test
    void theQuickSetKeepsEveryPromiseAndReachesEveryKindOfEvent() {
        Campaign campaign = Campaign.run(1, 1400, 4, done -> {});
        assertThat(campaign.failures()).isEmpty();

        assertThat(campaign.counts())
                .containsKeys(
                        "admit",
                        "capacity",
                        "election",
                        "fence",
                        "loan",
                        "loan lapsed",
                        "refused by the ledger",
                        "reject cancelled",
                        "reject no_capacity",
                        "reject over_quota",
                        "reject unreachable",
                        "release cancelled",
                        "release completed",
                        "release expired");
    }

    @Test
    void soDoSeedsWhoseQueriesShrink() {
        long shrinks = LongStream.rangeClosed(1, 60)
                .map(seed -> Simulation.shrinking(seed).run(null).counts().getOrDefault("shrink", 0L))
                .sum();
        assertThat(shrinks).isPositive();
    }

    @Test
    void seedsWhoseMessagesReachWrongNodesKeepEveryPromise() {
        long dropped = 0;
        for (long seed = 1; seed <= 60; seed++) {
            Simulation simulation = Simulation.misdelivering(seed);
            simulation.run(null);
            dropped += simulation.straysDropped();
        }
        assertThat(dropped).isGreaterThan(1000);
    }

    /** In this seed, the last claims for whole resources look like a burst. */
    @Test
    void aBurstRaisesNoPriceOfAnUnusedResource() {
        assertThat(Campaign.run(217_272, 1, 1, done -> {}).failures()).isEmpty();
    }

    /** A holder cancels under its name a waiting query that does not carry it. {@link EveryQueryEnds} allows that 40 s. */
    @Test
    @KnownBug("NEW2497")
    void aNamedCancelOfAQueryWithNoNameIsSettledInTime() {
        Regions regions = new Regions();
        String full = regions.admit(regions.pinned(Regions.NA, "na1", 320));
        Query waiting = regions.pinned(Regions.NA, "na1", 10).withMaxWaitS(20).withLeaseS(74);
        regions.ask(waiting.id(), new Request.Submit(waiting, 1000));
        Request cancel = new Request.Cancel(waiting.id(), "job");
        regions.ask(waiting.id(), cancel);
        regions.stage.runFor(15);
        regions.complete(full);
        regions.stage.runFor(25);

        assertThat(regions.ask(waiting.id(), cancel)).isInstanceOf(Answer.Recorded.class);
    }

    /** In this seed, a replacement waits, and the plan of its hold counts the old query's release twice. */
    @Test
    void aPlanThatLooksAheadSeesNoMoreRoomThanThereIs() {
        assertThat(Campaign.run(61_073_312, 1, 1, done -> {}).failures()).isEmpty();
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 1; seed <= 30; seed++) {
            List<String> first = new ArrayList<>();
            List<String> second = new ArrayList<>();
            assertThat(new Simulation(seed).run(first::add)).isEqualTo(new Simulation(seed).run(second::add));
            assertThat(first).isNotEmpty().isEqualTo(second);
        }
    }

    @Test
    void theStoredAndWireFormatsLoseNothing() {
        Tampering encoded = new Tampering() {
            @Override
            public List<Message> heard(Message message) {
                return List.of(Binary.decode(Binary.encode(message), Message.class));
            }

            @Override
            public List<Answer> answered(Answer answer) {
                return List.of(Binary.decode(Binary.encode(answer), Answer.class));
            }

            @Override
            public Batch logged(Batch batch) {
                return Binary.decode(Binary.encode(batch), Batch.class);
            }
        };
        for (long seed = 1; seed <= 30; seed++) {
            assertThat(new Simulation(seed).runWith(encoded, Invariant.class))
                    .isEqualTo(new Simulation(seed).run(null));
        }
    }

    @Test
    void theFingerprintFollowsTheSeedsAndNotTheThreads() {
        long alone = Campaign.run(1, 20, 1, done -> {}).fingerprint();
        assertThat(Campaign.run(1, 20, 3, done -> {}).fingerprint()).isEqualTo(alone);
        assertThat(Campaign.run(2, 20, 1, done -> {}).fingerprint()).isNotEqualTo(alone);
    }
}
