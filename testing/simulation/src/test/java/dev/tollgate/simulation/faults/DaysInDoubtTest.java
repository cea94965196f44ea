package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.DAY_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.status.Problems;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.DateBounds;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.ProvenDate;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Problem;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.invariants.BudgetsHoldByTrueTime;
import dev.tollgate.simulation.invariants.Invariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One cell, whose replicas are all at the first site, and a budget of $1 a day. Data moves between the first two sites. */
class DaysInDoubtTest {
    private static final String ADMITTED = "admitted";

    private Stage stage;
    private World world;
    private ReplicaGroup cell;
    private int ids;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewLeaderAmongWrongDatesDoesNotGiveTheDayOutAgain(boolean agentsRestart) {
        found(6, FeatureLevel.LATEST);
        assertThat(spend(0.9)).isEqualTo(ADMITTED);
        world.setDateError(0, 2 * DAY_MS);
        world.setDateError(1, 2 * DAY_MS);
        world.network().isolate(0, 1);
        outage(Duration.ZERO, agentsRestart);
        cell.leader().jumpWallClock(2 * DAY_MS);
        stage.runFor(5);
        assertThat(spend(0.9)).isEqualTo(agentsRestart ? Reasons.UNREACHABLE : Reasons.OVER_BUDGET);
        assertThat(spend(0.09)).isEqualTo(ADMITTED);
    }

    @Test
    void afterAnOutageAnAgentsMonotonicClockBeginsTheDayThoughMostSitesAreSilent() {
        found(6, FeatureLevel.LATEST);
        assertThat(spend(0.9)).isEqualTo(ADMITTED);
        world.network().isolate(0, 1);
        outage(Duration.ofHours(36), false);
        assertThat(spend(0.9)).isEqualTo(ADMITTED);
        world.network().heal();
        stage.runFor(5);
        assertThat(spend(0.2)).isEqualTo(Reasons.OVER_BUDGET);
    }

    @Test
    void billsThatAreMadeInDoubtCarryOverIntoTheDayThatItTurnsOutToBe() {
        found(6, FeatureLevel.LATEST);
        assertThat(spend(0.3)).isEqualTo(ADMITTED);
        world.network().isolate(0, 1);
        outage(Duration.ofHours(36), true);
        stage.runFor(4);
        assertThat(problems()).contains(Problem.DATE_IN_DOUBT);
        assertThat(spend(0.6)).isEqualTo(ADMITTED);
        assertThat(spend(0.2)).isEqualTo(Reasons.UNREACHABLE);

        outage(Duration.ZERO, false);
        world.network().heal();
        stage.runFor(5);
        assertThat(problems()).isEmpty();
        assertThat(spend(0.41)).isEqualTo(Reasons.OVER_BUDGET);
        assertThat(spend(0.39)).isEqualTo(ADMITTED);
        outage(Duration.ofDays(1), false);
        assertThat(spend(0.99)).isEqualTo(ADMITTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, -2})
    void withOneSiteOfTwoDeadTheDayEndsByMonotonicTimeWhateverTheOthersDate(int wrongDays) {
        found(2, FeatureLevel.LATEST);
        assertThat(spend(0.9)).isEqualTo(ADMITTED);
        world.setSiteDown(1, true);
        world.setDateError(0, wrongDays * DAY_MS);
        outage(Duration.ofHours(23), false);
        cell.leader().jumpWallClock(wrongDays * DAY_MS);
        stage.runFor(15);
        assertThat(stage.reserved("usd-day:default")).isPositive();

        outage(Duration.ofHours(2), false);
        assertThat(stage.reserved("usd-day:default")).isZero();
        assertThat(cell.books().dateMs()).isCloseTo(world.wallMs(), within(DAY_MS / 50));
        world.setSiteDown(1, false);
        stage.runFor(3);
        assertThat(spend(0.9)).isEqualTo(ADMITTED);
        assertThat(spend(0.2)).isEqualTo(Reasons.OVER_BUDGET);
    }

    @Test
    void withOneSiteOfTwoDeadAndTheOtherRestartedTheDayWaitsForBoth() {
        found(2, FeatureLevel.LATEST);
        assertThat(spend(0.9)).isEqualTo(ADMITTED);
        outage(Duration.ofHours(36), true, 1);
        stage.runFor(15);
        assertThat(stage.reserved("usd-day:default")).isPositive();
        assertThat(problems()).contains(Problem.DATE_IN_DOUBT);
        world.setSiteDown(1, false);
        stage.runFor(3);
        assertThat(spend(0.99)).isEqualTo(ADMITTED);
    }

    @Test
    void withTwoSitesAMachineThatLosesTimeAtEachElectionDoesNotMakeTheDayLate() {
        found(2, FeatureLevel.LATEST);
        outage(Duration.ofMillis(DAY_MS - 300_000), false);
        assertThat(spend(0.9)).isEqualTo(ADMITTED);
        for (int election = 1; election <= 20; election++) {
            stage.runFor(8);
            world.setDateError(0, -5000L * election);
            cell.elect(0, 0);
            cell.leader().jumpWallClock(-5000L * election);
        }
        stage.runFor((DAY_MS - world.wallMs()) / 1e3 + 10);
        assertThat(spend(0.99)).isEqualTo(ADMITTED);
    }

    @Test
    void whatWasSpentBeforeAnUpgradeCountsAfterItUntilMidnight() {
        found(6, FeatureLevel.OLDEST);
        assertThat(spend(0.7)).isEqualTo(ADMITTED);
        stage.change(new Request.RaiseFeatureLevel(FeatureLevel.LATEST));
        assertThat(cell.books().provenDate()).isNotNull();
        outage(Duration.ofHours(23), false);
        assertThat(spend(0.31)).isEqualTo(Reasons.OVER_BUDGET);
        assertThat(spend(0.29)).isEqualTo(ADMITTED);
        outage(Duration.ofHours(1), false);
        assertThat(spend(0.99)).isEqualTo(ADMITTED);
    }

    @Test
    void seedsWithWrongDatesKeepEveryPromise() {
        assertThat(budgetSeeds()
                        .map(seed -> Simulation.withWrongDates(seed)
                                .run(null)
                                .counts()
                                .getOrDefault("reject over_budget", 0L))
                        .sum())
                .isPositive();
    }

    @Test
    void theSeedsCatchALedgerThatCarriesNoBillOver() {
        assertCaught(bounds -> new DateBounds(bounds.earliestMicros(), bounds.earliestMicros()));
    }

    @Test
    void theSeedsCatchALedgerThatEndsADayWhichMayNotBeOver() {
        assertCaught(
                bounds -> bounds.hasLatest() ? new DateBounds(bounds.latestMicros(), bounds.latestMicros()) : bounds);
    }

    /** The bug changes the bounds that the ledger goes by. */
    private static void assertCaught(UnaryOperator<DateBounds> bug) {
        assertThat(LongStream.range(0, 200)
                        .map(half -> 2 * half + 1)
                        .anyMatch(seed -> PlantedBugsTest.catches(
                                Simulation.withWrongDates(seed), BudgetsHoldByTrueTime.class, inEveryBatch(bug))))
                .isTrue();
    }

    private static Tampering inEveryBatch(UnaryOperator<DateBounds> bug) {
        return new Tampering() {
            @Override
            public Batch logged(Batch batch) {
                List<Entry> entries = batch.entries().stream()
                        .map(entry -> entry instanceof Entry.DateProven proven
                                ? new Entry.DateProven(new ProvenDate(
                                        bug.apply(proven.date().bounds()),
                                        proven.date().anchors()))
                                : entry)
                        .toList();
                return new Batch(batch.epoch(), batch.seq(), batch.timeMs(), entries);
            }
        };
    }

    /** The odd seeds have budgets. */
    private static LongStream budgetSeeds() {
        return LongStream.range(0, 40).map(half -> 2 * half + 1);
    }

    private void found(int sites, int level) {
        List<String> names =
                IntStream.range(0, sites).mapToObj(site -> "s" + site).toList();
        Topology topology = new Topology(
                names.stream().map(name -> new Site(name, "r", 1, 100)).toList(),
                names.stream()
                        .skip(1)
                        .map(name -> new Link("s0", name, 10, 0.02, 20))
                        .toList(),
                List.of(Regions.withDailyBudget("default", 1)));
        Cell only = new Cell("c", names, List.of("s0", "s0", "s0"));
        stage = new Stage(ClusterConfig.found(topology, List.of(only)).foundedAt(level), 1, Invariant.class);
        world = stage.world;
        cell = world.group(0);
        stage.runFor(3);
    }

    /** The cell is down for that long, and comes back from its stored state. The dead sites stay down. */
    private void outage(Duration length, boolean agentsRestart, int... dead) {
        cell.leader().crash();
        world.moveDateOn(length);
        for (int site = 0; agentsRestart && site < stage.estate.siteCount(); site++) {
            world.setSiteDown(site, true);
            world.setSiteDown(site, false);
        }
        IntStream.of(dead).forEach(site -> world.setSiteDown(site, true));
        cell.restore();
        cell.elect(0, 0);
        stage.runFor(1);
    }

    private List<String> problems() {
        return Problems.seenBy(stage.estate, cell.leader().peek()).stream()
                .map(Problem::kind)
                .toList();
    }

    private String spend(double usd) {
        Input input = new Input("", List.of("s0"), usd / 0.02, 1, 0, false, null, List.of("s0", "s1"));
        Query query = Query.builder("q" + ids++ + "@s0", 3600, List.of(input))
                .value(1e9)
                .leaseS(2)
                .computeSites(List.of("s1"))
                .build();
        List<Answer> answers = new ArrayList<>();
        cell.leader().request(new Request.Submit(query, 10_000), answers::add);
        for (int steps = 0; steps < 1200 && answers.isEmpty(); steps++) {
            stage.runFor(0.01);
        }
        Decision decision = ((Answer.Recorded) answers.get(0)).record().decision();
        return decision instanceof Decision.Rejection rejection ? rejection.reason() : ADMITTED;
    }
}
