package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.DAY_MS;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.replay.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The date of a cell that cannot hear a majority of right dates. */
class LateDaysTest {
    /** Monotonic clocks are trusted to 1%, which is under 15 minutes a day. */
    @Test
    void aCutOffRegionsBudgetRenewsWithinOnePercentOfADay() {
        Regions regions = new Regions(Regions.withDailyBudget("default", 1));
        regions.stage.world.setSlowAgentRate(1);
        for (int site = 0; site < regions.estate().siteCount(); site++) {
            regions.stage.world.setSiteDown(site, true);
            regions.stage.world.setSiteDown(site, false);
        }
        regions.stage.runFor(30);
        int borrower = (regions.ownerOf("usd-day:default") + 1) % 3;
        regions.complete(regions.admit(regions.costing(borrower, 0.8)));
        regions.cutOff(borrower);
        regions.stage.runFor(120);
        moveTo(regions.stage, DAY_MS + Duration.ofMinutes(16).toMillis());

        assertThat(regions.reasonFor(regions.costing(borrower, 0.09)))
                .as("a bill within its share, at 00:16")
                .isEqualTo("admitted");
    }

    @Test
    void withTwoSitesOneWrongDateDoesNotMakeTheDayLate() {
        Stage stage = twoSitesWithASpentBudget();
        stage.world.setDateError(1, -Duration.ofHours(1).toMillis());
        moveTo(stage, DAY_MS + Duration.ofMinutes(5).toMillis());

        assertThat(stage.reserved("usd-day:default"))
                .as("yesterday's bills, at 00:05")
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"-60, over_budget", "5, unreachable"})
    void aQueryIsOverBudgetOnlyOnADayThatHasSurelyNotEnded(int minutesPastMidnight, String reason) {
        Stage stage = twoSitesWithASpentBudget();
        // Over a day, either site may have drifted by that much.
        stage.world.setDateError(1, -Duration.ofMinutes(10).toMillis());
        moveTo(stage, DAY_MS + Duration.ofMinutes(minutesPastMidnight).toMillis());

        List<Answer> answers = new ArrayList<>();
        stage.world.ask(0, 0, new Request.Submit(new Regions().costing(NA, 0.5).withId("late"), 5000), answers::add);
        stage.runFor(5);

        assertThat(((Answer.Recorded) answers.get(0)).record().decision())
                .hasFieldOrPropertyWithValue("reason", reason);
    }

    @ParameterizedTest
    @CsvSource({"-30 0, false", "-30 -1 0, false", "-30 0, true", "-30 -1 0, true", "30 1 0, true"})
    void aFounderWithAWrongDateIsCorrectedHoweverItIsSetRight(String errorsInDays, boolean withElections) {
        ClusterConfig config = ClusterConfig.found(new Topology(
                List.of(new Site("na0", "na", 1, 100), new Site("na1", "na", 1, 100)),
                List.of(new Link("na0", "na1", 10, 0.02, 20))));
        long[] errorsMs = Arrays.stream(errorsInDays.split(" ", -1))
                .mapToLong(days -> Long.parseLong(days) * DAY_MS)
                .toArray();
        World world = new World(new Estate(config), Policies.named(Policies.DEFAULT));
        List<Event> admissions = new ArrayList<>();
        // An opening bears the world's date, so here that is the founder's, and the true one differs.
        world.moveDateOn(Duration.ofMillis(100 * DAY_MS + errorsMs[0]));
        world.found(config, new Watcher() {
            @Override
            public void recorded(int cell, Event event) {
                if (event instanceof Event.Admit) {
                    admissions.add(event);
                }
            }
        });
        ReplicaGroup cell = world.group(0);
        long trueAheadMs = -errorsMs[0];
        world.setDateError(1, trueAheadMs);
        List<Long> timesMs = new ArrayList<>();
        for (long errorMs : errorsMs) {
            world.setDateError(0, trueAheadMs + errorMs);
            world.scheduler().runUntil(world.scheduler().now() + 20 * Scheduler.SECOND);
            world.ask(0, 0, new Request.Submit(new Regions().costing(NA, 0.1).withId("q" + errorMs), 5000), any -> {});
            timesMs.add(world.wallMs() + trueAheadMs);
            world.scheduler().runUntil(world.scheduler().now() + 5 * Scheduler.SECOND);
            if (withElections && errorMs != 0) {
                cell.leader().crash();
                cell.restore();
                cell.elect(0, 0);
            }
        }

        Chronology chronology = cell.books().dates().chronology();
        assertThat(chronology.undated()).isEmpty();
        assertThat(admissions).hasSameSizeAs(timesMs);
        for (int place = 0; place < timesMs.size(); place++) {
            assertThat(chronology.correct(admissions.get(place)).time().toEpochMilli())
                    .as("admission %d", place)
                    .isCloseTo(timesMs.get(place), within(60_000L));
        }
    }

    @Test
    void aFoundersDateIsNoProofToAnotherCell() {
        ClusterConfig config = ClusterConfig.found(new Topology(
                List.of(new Site("a", "near", 1, 100), new Site("b", "far", 1, 100)),
                List.of(new Link("a", "b", 10, 0.02, 400))));
        World world = new World(new Estate(config), Policies.named(Policies.DEFAULT));
        List<String> told = new ArrayList<>();
        world.found(config, new Watcher() {
            @Override
            public void told(LeaderProcess leader, int cell, Message.Gossip gossip) {
                told.add((world.group(gossip.cell()).books().provenDate() == null ? "unproven" : "proven")
                        + (gossip.status().day() == null ? ", no day" : ", a day"));
            }
        });

        world.scheduler().runUntil(20 * Scheduler.SECOND);

        assertThat(told).contains("unproven, no day", "proven, a day").doesNotContain("unproven, a day");
    }

    private static Stage twoSitesWithASpentBudget() {
        Stage stage = new Stage(
                new Topology(
                        List.of(new Site("na0", "na", 1, 100), new Site("na1", "na", 1, 100)),
                        List.of(new Link("na0", "na1", 10, 0.02, 20)),
                        List.of(Regions.withDailyBudget("default", 1))),
                1,
                1);
        stage.runFor(3);
        stage.submit(new Regions().costing(NA, 0.9));
        stage.runFor(10);
        return stage;
    }

    private static void moveTo(Stage stage, long dateMs) {
        stage.world.moveDateOn(Duration.ofMillis(dateMs - stage.world.wallMs()));
        stage.runFor(15);
    }
}
