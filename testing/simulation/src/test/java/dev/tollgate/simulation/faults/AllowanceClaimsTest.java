package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Transfer;
import dev.tollgate.model.Allowances;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.simulation.invariants.AllowancesArePaid;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What relays' claims cost and win. A GB costs $0.02 within a region, so 256 KiB cost 5.24 millionths of a dollar. */
class AllowanceClaimsTest {
    private static final double SLACK_USD = 262_144 * 0.02 / 1e9;
    private static final Answer TAKEN = new Answer.NotAllowed(true);

    private final List<Event> history = new ArrayList<>();
    private Regions regions = new Regions();

    @BeforeEach
    void watch() {
        regions.stage.watch(new Watcher() {
            @Override
            public void recorded(int cell, Event event) {
                history.add(event);
            }
        });
    }

    /** One of the two cells borrows the budget. */
    @ParameterizedTest
    @ValueSource(ints = {NA, EU})
    void theSlackOfManySmallQueriesFitsTheirBudget(int home) {
        regions = new Regions(Regions.withDailyBudget("t", 20e-6));
        double bytes = 0;
        for (int count = 0; count < 16; count++) {
            Query small = regions.costing(home, 2e-8).withTenant("t");
            if (regions.submit(small).mayRun()) {
                bytes += 1000 + grant(small.id(), 1).margin() * (250 + 262_144);
            }
        }

        assertThat(bytes).isBetween(700_000.0, 1_000_000.0);
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, EU})
    void aMarginIsBilledToTheBudget(int home) {
        regions = new Regions(Regions.withDailyBudget("t", 10));
        String id = regions.admit(regions.costing(home, 6).withTenant("t"));

        Allowances.Grant grant = grant(id, 1);

        assertThat(grant.margin()).isEqualTo(1);
        assertThat(grant.usd()).isCloseTo(1.5 + SLACK_USD, within(1e-6));
        assertThat(regions.reasonFor(regions.costing(home, 2.6).withTenant("t")))
                .isEqualTo("over_budget");
        String last = regions.admit(regions.costing(home, 2.4).withTenant("t"));
        assertThat(grant(last, 1).margin()).isCloseTo(0.1 / 0.6, within(1e-3));
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, EU})
    void bytesThatAreSentAgainAreBilledOnceWhileTheBudgetHasRoom(int home) {
        regions = new Regions(Regions.withDailyBudget("t", 10));
        watch();
        String id = regions.admit(regions.costing(home, 4).withTenant("t").withLeaseS(1000));
        Answer won = new Answer.Allowed(grant(id, 1));

        assertThat(LongStream.of(100, 100, 50, 251, 249).mapToObj(gb -> regions.ask(id, resending(id, 1, gb))))
                .containsExactly(won, won, won, TAKEN, won);
        assertThat(regions.ask(id, resending(id, 2, 1))).isEqualTo(TAKEN);
        assertThat(events(Event.Claim.class).stream().map(claim -> Math.round(100 * claim.usd())))
                .containsExactly(100L, 200L, 298L);
    }

    @Test
    void bytesToBeSentAgainWaitForABudgetThatIsCutOff() {
        regions = new Regions(Regions.withDailyBudget("t", 100));
        int home = regions.ownerOf("usd-day:t") == NA ? EU : NA;
        String id = regions.admit(regions.costing(home, 4).withTenant("t").withLeaseS(1000));
        grant(id, 1);
        regions.cutOff(regions.ownerOf("usd-day:t"));

        assertThat(regions.ask(id, resending(id, 1, 4000))).isInstanceOf(Answer.Overloaded.class);
    }

    private static Request resending(String id, long run, long gb) {
        String region = id.substring(id.indexOf('@') + 1, id.length() - 1);
        return new Request.ClaimAllowance(
                id, region + 1, run, 1, Map.of(region + "0>" + region + 1, gb * 1_000_000_000));
    }

    @Test
    void aClaimWhoseLoanCannotComeStillGetsWhatWasDeclared() {
        regions = new Regions(Regions.withDailyBudget("t", 10));
        int home = regions.ownerOf("usd-day:t") == NA ? EU : NA;
        String id = regions.admit(regions.costing(home, 7).withTenant("t").withLeaseS(1000));
        regions.cutOff(regions.ownerOf("usd-day:t"));

        assertThat(grant(id, 1).margin()).isLessThan(1);
    }

    @Test
    void aQuerysSitesShareWhatItsMaxUsdLeaves() {
        List<Input> inputs = List.of(new Input("", List.of("na0"), 100, 1, 100, false, null, List.of("na0", "na1")));
        String id = regions.admit(Query.builder("both@na0", 3600, inputs)
                .value(1e9)
                .computeSites(List.of("na1"))
                .resultSite("na0")
                .maxUsd(4.75)
                .build());

        List<Answer> answers = atOnce(claimOf(id, "na1", 1), claimOf(id, "na0", 2));

        assertThat(((Answer.Allowed) answers.get(0)).grant().margin()).isEqualTo(1);
        assertThat(((Answer.Allowed) answers.get(1)).grant().margin()).isCloseTo(0.5, within(1e-3));
    }

    @Test
    void aRepeatGetsTheSameAnswerFromAnyLeaderAndAnotherRunGetsNothing() {
        String id = regions.admit(regions.costing(NA, 6).withLeaseS(1000));
        List<Answer> first = atOnce(claimOf(id, "na1", 1), claimOf(id, "na1", 1), claimOf(id, "na1", 2));
        assertThat(first.get(0)).isInstanceOf(Answer.Allowed.class);
        assertThat(first).containsExactly(first.get(0), first.get(0), TAKEN);
        regions.stage.world.group(NA).elect(1, 3);
        regions.stage.runFor(3);

        assertThat(regions.ask(id, claimOf(id, "na1", 1))).isEqualTo(first.get(0));
        assertThat(regions.ask(id, claimOf(id, "na1", 3))).isEqualTo(TAKEN);
        assertThat(events(Event.Claim.class)).hasSize(1);
    }

    @Test
    void aClaimedQueryGivesItsReplacementNoCreditAndAReplacedOneCannotBeClaimed() {
        String first = regions.admit(regions.costing(NA, 6).withLeaseS(1000));
        String second = regions.admit(regions.costing(NA, 6).withLeaseS(1000).withReplaces(first));
        assertThat(regions.ask(first, claimOf(first, "na1", 1))).isEqualTo(new Answer.NotAllowed(false));
        grant(second, 2);
        regions.admit(regions.costing(NA, 6).withReplaces(second));

        assertThat(events(Event.Admit.class).stream().map(admit -> Math.round(admit.billedUsd())))
                .containsExactly(6L, 0L, 6L);
    }

    /** The replacement is planned on credit, and the claim reaches the log first. */
    @Test
    void aClaimThatOvertakesAReplacementTakesItsCredit() {
        String first = regions.admit(regions.costing(NA, 6).withLeaseS(1000));

        List<Answer> answers = atOnce(
                new Request.Submit(regions.costing(NA, 6).withReplaces(first), 10_000), claimOf(first, "na1", 1));

        assertThat(answers.get(0)).isInstanceOf(Answer.Allowed.class);
        assertThat(events(Event.Admit.class).stream().map(admit -> Math.round(admit.billedUsd())))
                .containsExactly(6L, 6L);
    }

    @Test
    void aSiteThatNoPaidLinkLeadsToNeedsNoClaim() {
        String id = regions.admit(regions.costing(NA, 6));

        assertThat(List.of(regions.ask(id, claimOf(id, "na0", 1)), regions.ask(id, claimOf(id, "na0", 2))))
                .containsOnly(new Answer.Allowed(Allowances.Grant.FREE));
        assertThat(events(Event.Claim.class)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.FIVE, FeatureLevel.SIX})
    void onlyARelayThatCountsMoneyIsToldPricesAndOnlyOnceNoNodeWouldDropThem(int level) {
        regions = Regions.atLevel(level);
        String id = regions.admit(regions.costing(NA, 6));
        assertThat(grant(id, 1).prices()).isNull();

        Answer answer = regions.ask(id, new Request.ClaimAllowance(id, "na1", 1, 1, Map.of(), true));

        assertThat(((Answer.Allowed) answer).grant().prices() != null).isEqualTo(level == FeatureLevel.SIX);
    }

    @Test
    void nothingIsClaimedWhileTheLastReleaseMayRun() {
        regions = Regions.atLevel(FeatureLevel.LAST_RELEASE);
        String id = regions.admit(regions.costing(NA, 6));

        assertThat(regions.ask(id, claimOf(id, "na1", 1))).isInstanceOf(Answer.Overloaded.class);
    }

    /** Half of them have nested tenants. */
    @Test
    void seedsWithRelaysKeepEveryPromise() {
        Campaign campaign = Campaign.run(2 * RandomNesting.FIRST_SEED - 50, 100, 4, done -> {});

        assertThat(campaign.failures()).isEmpty();
        assertThat(campaign.counts().get("claim")).isGreaterThan(100);
    }

    @Test
    void aMarginThatIsNotBilledIsCaught() {
        assertThat(isCaught(PlantedBugs.inEntries(entry -> entry instanceof Entry.ClaimAllowance logged
                        ? new Entry.ClaimAllowance(
                                logged.id(),
                                new Transfer.Claim(
                                        logged.claim().site(), logged.claim().run(), 1, 0))
                        : entry)))
                .isTrue();
    }

    @Test
    void aSecondAllowanceForARestartedRelayIsCaught() {
        assertThat(isCaught(new Tampering() {
                    @Override
                    public List<Answer> answered(Answer answer) {
                        return List.of(
                                answer.equals(TAKEN) ? new Answer.Allowed(new Allowances.Grant(1, 1, false)) : answer);
                    }
                }))
                .isTrue();
    }

    private static boolean isCaught(Tampering bug) {
        return LongStream.range(0, 100)
                .anyMatch(nth -> PlantedBugsTest.catches(
                        new Simulation(Relays.FIRST_SEED + nth, 0), AllowancesArePaid.class, bug));
    }

    private Allowances.Grant grant(String id, long run) {
        String site = id.substring(id.indexOf('@') + 1, id.length() - 1) + 1;
        return ((Answer.Allowed) regions.ask(id, claimOf(id, site, run))).grant();
    }

    private static Request claimOf(String id, String site, long run) {
        return new Request.ClaimAllowance(id, site, run, 1);
    }

    /** In the order of their coming. */
    private List<Answer> atOnce(Request... requests) {
        List<Answer> answers = new ArrayList<>();
        for (Request request : requests) {
            regions.stage.world.group(NA).leader().request(request, answers::add);
        }
        regions.stage.runFor(2);
        return answers;
    }

    private <E extends Event> List<E> events(Class<E> type) {
        return history.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
