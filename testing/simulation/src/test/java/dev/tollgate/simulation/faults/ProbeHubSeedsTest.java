package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.simulation.invariants.HubsProbeAfresh;
import dev.tollgate.simulation.invariants.NoGuessing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The seeds that have hubs, and bugs that are planted in them. */
class ProbeHubSeedsTest {
    @Test
    void hubsAnswerThroughFaults() {
        Campaign campaign = Campaign.run(RandomTours.FIRST_SEED_WITH_HUBS, 12, 2, done -> {});
        assertThat(campaign.failures()).isEmpty();
        assertThat(campaign.counts().get(Chronicle.HUB)).isGreaterThan(500);
    }

    @Test
    void aHubThatAnswersFromAnEarlierRoundIsCaught() {
        assertCaught(HubsProbeAfresh.class, () -> {
            UnaryOperator<Message.Echo> bug = remembering();
            return new Tampering() {
                @Override
                public Message.Echo echoed(Message.Echo echo) {
                    return bug.apply(echo);
                }
            };
        });
    }

    @Test
    void aLeaderThatCountsAHubsEarlierFindingsIsCaught() {
        assertCaught(NoGuessing.class, () -> {
            UnaryOperator<Message.Echo> bug = remembering();
            return PlantedBugs.inEchoes(echo -> List.of(bug.apply(echo)));
        });
    }

    /** Adds to a hub's findings the last that it had of each site before. */
    private static UnaryOperator<Message.Echo> remembering() {
        Map<String, Message.Finding> earlier = new HashMap<>();
        return echo -> {
            if (echo.findings() == null) {
                return echo;
            }
            List<Message.Finding> all = new ArrayList<>(echo.findings());
            all.addAll(earlier.values());
            echo.findings().forEach(found -> earlier.put(found.visit().site(), found));
            return withFindings(echo, all);
        };
    }

    static Message.Echo withFindings(Message.Echo echo, List<Message.Finding> findings) {
        return new Message.Echo(
                echo.epoch(),
                echo.nonce(),
                echo.from(),
                echo.to(),
                echo.healthyMillicores(),
                echo.clock(),
                echo.workers(),
                echo.behind(),
                findings,
                echo.ticket());
    }

    private static void assertCaught(Class<?> checker, Supplier<Tampering> bug) {
        assertThat(LongStream.range(0, 200)
                        .anyMatch(seed -> PlantedBugsTest.catches(
                                new Simulation(RandomTours.FIRST_SEED_WITH_HUBS + seed, 0), checker, bug.get())))
                .isTrue();
    }
}
