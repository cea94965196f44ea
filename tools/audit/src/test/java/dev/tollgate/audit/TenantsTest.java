package dev.tollgate.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Json;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Planted faults against budgets, guarantees, replacements and {@code may_run}, each beside its sound twin. */
class TenantsTest {
    private final Story story = new Story();

    @Test
    void aReplacedQuerysRoomIsItsHoldersUntilThatHears() throws IOException {
        story.admit("old@a", 10);
        story.held(Op.SUBMIT, "old@a", 0, 10, 30);
        story.release("old@a", Lease.State.COMPLETED);
        story.admit("east", Fixtures.query("new@a", "a", 0).withReplaces("old@a"), "a");
        story.reply(Op.SUBMIT, "new@a", 20, 30, 202, null);
        story.admit("other@a", 10);
        story.held(Op.SUBMIT, "other@a", 2000, 2010, 30);
        assertThat(story.violations()).singleElement().asString().contains("entitled to 20000 of a");
        story.held(Op.GET, "new@a", 1000, 1010, 30);
        assertThat(story.violations()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"8, 8, 0", "9, 8, 1", "9, 9, 1", "7, 8, 1", "8, 0, 1"})
    void aReplacementKeepsNoMoreWithASitesFormerOwnerThanWasHeldThere(int cores, int kept, int violations)
            throws IOException {
        story.admit("old@a", 8);
        ClusterConfig moved = new Amendment(Fixtures.charter(10), List.of())
                .assign("west", new Assignment(false, List.of("a"), List.of(), null, null));
        story.event("east", seq -> new Event.Amend(seq, Story.ANY_TIME, moved));
        story.release("old@a", Lease.State.COMPLETED);
        Query next = Fixtures.query("new@a", "a", cores).withReplaces("old@a");
        String closed = new Estate(moved).resource(0).name();
        story.event(
                "east",
                seq -> new Event.Admit(
                        seq,
                        Story.ANY_TIME,
                        next.id(),
                        next,
                        Fixtures.admission(next, "a"),
                        null,
                        null,
                        kept == 0 ? null : Map.of(closed, kept * 1000L)));

        assertThat(story.violations()).hasSize(violations);
    }

    @ParameterizedTest
    @CsvSource({"5, true, 0", "5, , 1", "8, true, 1", "9, true, 1"})
    void onlyAShrinkIsExcusedFromANewerQuota(int cores, Boolean shrinks, int violations) throws IOException {
        story.admit("old@a", 8);
        Topology plain = Fixtures.topology(10);
        ClusterConfig limited = Fixtures.charter(10)
                .amend(new Topology(
                        plain.sites(), plain.links(), List.of(new TenantLimit("default", 1.0, null, null))));
        story.event("east", seq -> new Event.Amend(seq, Story.ANY_TIME, limited));
        story.release("old@a", Lease.State.COMPLETED);
        Query next = Fixtures.query("new@a", "a", cores).withReplaces("old@a");
        story.event(
                "east",
                seq -> new Event.Admit(
                        seq, Story.ANY_TIME, next.id(), next, Fixtures.admission(next, "a"), null, shrinks, null));

        assertThat(story.violations()).hasSize(violations);
    }

    @ParameterizedTest
    @CsvSource({"1, 2, 0", "1, 6, 1", "2, 0, 1"})
    void onlyTheLastReleaseMayBillAtPricesThatHaveJustChanged(int level, int laterS, int violations)
            throws IOException {
        ClusterConfig first = Fixtures.charter(10).foundedAt(level);
        story.histories.values().forEach(history -> history.set(0, new Event.Amend(1, Story.ANY_TIME, first)));
        Topology dearer = new Topology(first.topology().sites(), List.of(new Link("a", "b", 1000, 0.5, 10)));
        story.event("east", seq -> new Event.Amend(seq, Story.ANY_TIME, first.amend(dearer)));
        story.event(
                "east",
                seq -> new Event.Amend(seq, Story.ANY_TIME, first.amend(dearer).amend(dearer)));
        Query query = Fixtures.query("q@a", "a", 0);
        story.event(
                "east",
                seq -> new Event.Admit(
                        seq, Story.ANY_TIME.plusSeconds(laterS), query.id(), query, Fixtures.admission(query, "b")));

        assertThat(story.violations()).hasSize(violations);
    }

    @Test
    void aBudgetCountsWhatAFencedCellSpent() throws IOException {
        limit(new TenantLimit("default", null, null, null, null, null, null, 0.05, null, Map.of()));
        story.lend("a>b", 2_000_000, 0);
        story.admit("west", Fixtures.query("one@b", "a", 1), "b");
        story.admit("west", Fixtures.query("two@b", "a", 1), "b");
        story.event("east", seq -> new Event.Fence(seq, Story.ANY_TIME, "west"));
        assertThat(story.violations()).isEmpty();
        story.admit("east", Fixtures.query("three@a", "a", 0), "b");
        assertThat(story.violations()).singleElement().asString().contains("$0.06 was admitted on usd-day:default");
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "0, 1"})
    void aReplacementIsExcusedNoMoreOfItsBillThanWasPaid(int oldMoves, int violations) throws IOException {
        limit(new TenantLimit("default", null, null, null, null, null, null, 0.03, null, Map.of()));
        story.admit("east", Fixtures.query("old@a", "a", 0), oldMoves == 1 ? "b" : "a");
        story.release("old@a", Lease.State.COMPLETED);
        Query next = Fixtures.query("new@a", "a", 0).withReplaces("old@a");
        story.event(
                "east",
                seq -> new Event.Admit(
                        seq, Story.ANY_TIME, next.id(), next, Fixtures.admission(next, "b"), 0.02, null, null));
        assertThat(story.violations()).hasSize(violations);
    }

    /** The query's planned bill is $0.02. */
    @ParameterizedTest
    @CsvSource({
        "0.005, 1, 1, 1, ",
        "0.005, 0.024, 1, 1, was admitted on usd-day",
        "0.005, 1, 0.024, 1, claims a margin above",
        "0.001, 1, 1, 2, second allowance"
    })
    void aRelaysClaimCountsOnceTowardBudgetsAndCaps(double usd, double budget, double cap, int claims, String violation)
            throws IOException {
        limit(TenantLimit.named("default").maxDailyUsd(budget).build());
        story.admit("east", Fixtures.query("q@a", "a", 0).withMaxUsd(cap), "b");
        for (int claim = 0; claim < claims; claim++) {
            story.event("east", seq -> new Event.Claim(seq, Story.ANY_TIME, "q@a", "b", 1, usd));
        }

        assertThat(story.violations())
                .hasSize(violation == null ? 0 : 1)
                .allSatisfy(found -> assertThat(found).asString().contains(violation));
    }

    @ParameterizedTest
    @CsvSource({"true, 1,", "true, 0.028, claims a margin above", "false, 1, with no lease or allowance"})
    void bytesThatAreSentAgainCountTowardTheCap(boolean claimed, double cap, String violation) throws IOException {
        story.admit("east", Fixtures.query("q@a", "a", 0).withMaxUsd(cap), "b");
        if (claimed) {
            story.event("east", seq -> new Event.Claim(seq, Story.ANY_TIME, "q@a", "b", 1, 0.005));
        }
        story.event("east", seq -> new Event.Claim(seq, Story.ANY_TIME, "q@a", "b", 1, 0.005, 0.005));

        assertThat(story.violations())
                .hasSize(violation == null ? 0 : 1)
                .allSatisfy(found -> assertThat(found).asString().contains(violation));
    }

    @Test
    void aClaimedQueryPaysForNoReplacement() throws IOException {
        story.admit("east", Fixtures.query("old@a", "a", 0), "b");
        story.event("east", seq -> new Event.Claim(seq, Story.ANY_TIME, "old@a", "b", 0, 0));
        story.release("old@a", Lease.State.COMPLETED);
        Query next = Fixtures.query("new@a", "a", 0).withReplaces("old@a");
        story.event(
                "east",
                seq -> new Event.Admit(
                        seq, Story.ANY_TIME, next.id(), next, Fixtures.admission(next, "b"), 0.02, null, null));

        assertThat(story.violations()).singleElement().asString().contains("is excused more of its bill");
    }

    @Test
    void othersLeaveATenantItsGuaranteedCores() throws IOException {
        limit(new TenantLimit("dashboard", null, null, null, null, null, null, null, null, Map.of("a", 4.0)));
        story.admit("batch@a", 6);
        story.admit("east", Fixtures.query("own@a", "a", 3).withTenant("dashboard"), "a");
        List.of("batch@a", "own@a").forEach(id -> story.held(Op.SUBMIT, id, 0, 10, 30));
        assertThat(story.violations()).isEmpty();
        story.admit("more@a", 1);
        story.held(Op.SUBMIT, "more@a", 20, 30, 30);
        assertThat(story.violations()).singleElement().asString().contains("entitled to 7000 of shared:a");
    }

    @Test
    void aLeaseIsNoLongerThanItsTenantsCap() throws IOException {
        limit(new TenantLimit("default", null, null, null, null, 10.0, null, null, null, Map.of()));
        story.admit("q@a", 1);
        assertThat(story.violations()).singleElement().asString().contains("above its tenant's max_lease_s");
    }

    @Test
    void aRecordThatSaysMayRunPromisesSomeTime() throws IOException {
        story.admit("q@a", 1);
        QueryRecord spent =
                new QueryRecord(Fixtures.admission(Fixtures.query("q@a", "a", 1), "a"), new Lease(Lease.State.HELD, 0));
        String line = Json.text(new Exchange(Op.GET, "q@a", null, "node", 0, 1, 200, spent));
        story.add(Json.parseReply(line.getBytes(UTF_8), Exchange.class));
        assertThat(story.violations()).isEmpty();
        story.add(Json.parseReply(
                line.replace("\"may_run\":false", "\"may_run\":true").getBytes(UTF_8), Exchange.class));
        assertThat(story.violations()).containsExactly("1: a get of q@a said may_run, but promised no time");
    }

    @ParameterizedTest
    @CsvSource({"5, , cores:finance", ", 2, running:finance"})
    void aDepartmentsQuotaCountsAllItsTeams(Double cores, Integer running, String quota) throws IOException {
        limit(TenantLimit.named("finance").maxCores(cores).maxRunning(running).build(), team("tax"), team("audit"));
        story.event("east", seq -> new Event.Capacity(seq, Story.ANY_TIME, quota, cores == null ? running : 5000));
        story.admit("east", Fixtures.query("one@a", "a", 3).withTenant("tax"), "a");
        story.admit("east", Fixtures.query("two@a", "a", 2).withTenant("audit"), "a");
        assertThat(story.violations()).isEmpty();

        story.admit("east", Fixtures.query("three@a", "a", 1).withTenant("tax"), "a");
        assertThat(story.violations()).singleElement().asString().contains(" of " + quota);
    }

    @Test
    void aDepartmentsBudgetCountsAllItsTeams() throws IOException {
        limit(TenantLimit.named("finance").maxDailyUsd(0.03).build(), team("tax"), team("audit"));
        story.admit("east", Fixtures.query("one@a", "a", 0).withTenant("tax"), "b");
        assertThat(story.violations()).isEmpty();

        story.admit("east", Fixtures.query("two@a", "a", 0).withTenant("audit"), "b");
        assertThat(story.violations()).singleElement().asString().contains("$0.04 was admitted on usd-day:finance");
    }

    @ParameterizedTest
    @CsvSource({"tax, 0", "outsider, 1"})
    void onlyItsTeamsUseADepartmentsGuarantee(String tenant, int violations) throws IOException {
        limit(TenantLimit.named("finance").guaranteedCores(Map.of("a", 4.0)).build(), team("tax"));
        story.admit("batch@a", 6);
        story.admit("east", Fixtures.query("own@a", "a", 3).withTenant(tenant), "a");
        List.of("batch@a", "own@a").forEach(id -> story.held(Op.SUBMIT, id, 0, 10, 30));
        assertThat(story.violations()).hasSize(violations);
    }

    @ParameterizedTest
    @CsvSource({"4, 1, ", "1, 6, promised more than max_run_s", "40, 1, past its max_run_s"})
    void noRenewalGetsPastMaxRunS(int renewals, int promisedS, String violation) throws IOException {
        limit(TenantLimit.named("finance").maxRunS(5.0).build(), team("default"));
        story.admit("q@a", 1);
        for (int second = 0; second < renewals; second++) {
            story.held(Op.RENEW, "q@a", 1000L * second, 1000L * second + 10, promisedS);
        }
        assertThat(story.violations()).hasSize(violation == null ? 0 : 1).allMatch(found -> found.contains(violation));
    }

    private static TenantLimit team(String name) {
        return TenantLimit.named(name).parent("finance").build();
    }

    private void limit(TenantLimit... tenants) {
        Topology plain = Fixtures.topology(10);
        ClusterConfig config = ClusterConfig.found(
                new Topology(plain.sites(), plain.links(), List.of(tenants)),
                Fixtures.charter(10).cells());
        story.histories.values().forEach(history -> history.set(0, new Event.Amend(1, Story.ANY_TIME, config)));
    }
}
