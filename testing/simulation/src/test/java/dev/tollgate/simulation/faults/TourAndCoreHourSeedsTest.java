package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.simulation.invariants.NoGuessing;
import dev.tollgate.simulation.invariants.ToursAreWalked;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The seeds that have tours and budgets of core-hours, and bugs that are planted in them. */
class TourAndCoreHourSeedsTest {
    /** Few seeds stop a query for its budget, and any change to the core changes which. So seeds run until one has. */
    @Test
    void toursAreWalkedAndBudgetsAreSpentThroughFaults() {
        boolean stopped = false;
        for (int done = 0; !stopped && done < 120; done += 20) {
            Campaign campaign = Campaign.run(RandomTours.FIRST_SEED + done, 20, 2, count -> {});
            assertThat(campaign.failures()).isEmpty();
            assertThat(campaign.counts().get(Chronicle.TOUR)).isGreaterThan(100);
            stopped = campaign.counts().containsKey(Chronicle.OUT_OF_CORE_HOURS);
        }
        assertThat(stopped).isTrue();
    }

    @Test
    void anAgentThatVouchesForASiteOffTheTourIsCaught() {
        assertCaught(ToursAreWalked.class, inAgents(TourAndCoreHourSeedsTest::addASite));
    }

    @Test
    void anAgentThatVouchesForOtherLinksBetweenTheSameSitesIsCaught() {
        assertCaught(ToursAreWalked.class, inAgents(Collections::reverse));
    }

    @Test
    void aLeaderThatCountsASiteOffTheTourIsCaught() {
        assertCaught(
                NoGuessing.class,
                PlantedBugs.inEchoes(echo -> List.of(changed(echo, TourAndCoreHourSeedsTest::addASite))));
    }

    private static void addASite(List<Message.Visit> stops) {
        stops.add(0, new Message.Visit("s0", Long.MAX_VALUE, null, null));
    }

    private static Tampering inAgents(Consumer<List<Message.Visit>> bug) {
        return new Tampering() {
            @Override
            public Message.Echo echoed(Message.Echo echo) {
                return changed(echo, bug);
            }
        };
    }

    /** Only a tour's echo is. */
    private static Message.Echo changed(Message.Echo echo, Consumer<List<Message.Visit>> bug) {
        if (echo.behind() == null) {
            return echo;
        }
        List<Message.Visit> stops = new ArrayList<>(echo.behind());
        bug.accept(stops);
        return new Message.Echo(
                echo.epoch(),
                echo.nonce(),
                echo.from(),
                echo.to(),
                echo.healthyMillicores(),
                echo.clock(),
                echo.workers(),
                stops,
                echo.findings(),
                echo.ticket());
    }

    private static void assertCaught(Class<?> checker, Tampering bug) {
        assertThat(LongStream.range(0, 500)
                        .anyMatch(seed -> PlantedBugsTest.catches(
                                new Simulation(RandomTours.FIRST_SEED + seed, 0), checker, bug)))
                .isTrue();
    }
}
