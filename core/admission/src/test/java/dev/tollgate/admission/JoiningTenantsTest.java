package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cell's part in putting a tenant under a quota. */
class JoiningTenantsTest {
    private static final TenantLimit TEAM = TenantLimit.named("team").build();
    private static final TenantLimit UNLISTED = new TenantLimit("*", 50.0, null, null);

    private final OneCell cell = new OneCell(with(TEAM, UNLISTED), LearnedPricing.policy());
    private double nowS;

    @Test
    void aTenantWhoseEntryIsDeletedJoinsTheUnlistedOnesQuota() {
        TenantTree listed = new TenantTree(with(TEAM, UNLISTED));
        TenantTree deleted = new TenantTree(with(UNLISTED));

        assertThat(listed.joinersIn(deleted)).containsExactly("team");
        assertThat(deleted.joinersIn(listed)).isEmpty();
        assertThat(listed.joinersIn(listed)).isEmpty();
    }

    @Test
    void unlistedTenantsJoinTheParentOfTheirEntry() {
        TenantLimit department = new TenantLimit("department", 50.0, null, null);
        TenantLimit below = TenantLimit.named("*").parent("department").build();

        assertThat(new TenantTree(with(department)).joinersIn(new TenantTree(with(department, below))))
                .containsExactly("*");
        assertThat(new TenantTree(with(department, below, TEAM)).joinersIn(new TenantTree(with(department, below))))
                .containsExactly("team");
    }

    @ParameterizedTest
    @CsvSource({"team, team, team", "team, *, ", "stranger, *, *", "stranger, stranger, stranger", "stranger, team, "})
    void aTenantIsFoundByItsNameOrAmongTheUnlisted(String running, String asked, String found) {
        assertThat(submit("q", running)).isEqualTo("admit");

        assertThat(ask(new Request.FindRunning(List.of(asked)))).isEqualTo(new Answer.Running(found));
    }

    @Test
    void roomThatIsKeptAfterAnEndingCountsAsRunning() {
        submit("q", "team");
        ask(new Request.Cancel("q", Holder.ANOTHER));
        assertThat(ask(new Request.FindRunning(List.of("team")))).isEqualTo(new Answer.Running("team"));

        ask(new Request.Complete("q", null));
        assertThat(ask(new Request.FindRunning(List.of("team")))).isEqualTo(new Answer.Running(null));
    }

    @Test
    void nothingIsDecidedForAHeldBackTenantUntilTheNextVersion() {
        assertThat(ask(new Request.HoldBack(List.of("team"), 1))).isInstanceOf(Answer.Synced.class);

        assertThat(submit("q", "team")).isEqualTo("Overloaded");
        assertThat(submit("other", "stranger")).isEqualTo("admit");

        ask(new Request.Amend(with(UNLISTED), 2));
        assertThat(submit("q", "team")).isEqualTo("admit");
    }

    @ParameterizedTest
    @CsvSource({"team, 0", "another, 1"})
    void theLedgerRefusesAHeldBackTenantWhateverTheLeaderProposes(String heldBack, long leases) {
        submit("q", "team");
        Decision.Admission admission =
                (Decision.Admission) cell.results.get("q").decision();
        OneCell other = new OneCell(with(TEAM, UNLISTED), LearnedPricing.policy());

        other.inherit(
                new Entry.Amend(
                        new Amendment(other.ledger().estate().charter(), List.of()).holdBack(List.of(heldBack))),
                new Entry.Admit(query("q", "team"), admission));

        assertThat((long) other.ledger().liveLeases()).isEqualTo(leases);
    }

    @Test
    void aHoldThatNobodyEndsEndsByItselfAlsoUnderANewLeader() {
        ask(new Request.HoldBack(List.of("team"), 1));
        cell.elect();
        nowS += 10;
        assertThat(submit("q", "team")).isEqualTo("Overloaded");

        nowS += 10;
        assertThat(submit("q", "team")).isEqualTo("admit");
        assertThat(ask(new Request.Amend(with(UNLISTED), 2)))
                .as("the late edit")
                .isInstanceOf(Answer.Invalid.class);
    }

    private String submit(String id, String tenant) {
        cell.submit(nowS, query(id, tenant), 1e4);
        cell.runUntil(++nowS);
        return cell.results.get(id).outcome();
    }

    private Answer ask(Request request) {
        List<Answer> answers = new ArrayList<>();
        cell.at(nowS, () -> cell.leader.request(request, answers::add, cell.now()));
        cell.runUntil(++nowS);
        return answers.get(0);
    }

    private static Query query(String id, String tenant) {
        return Query.of(id, 100, List.of(Input.of(List.of("a"), 0, 1))).withTenant(tenant);
    }

    private static Topology with(TenantLimit... tenants) {
        return new Topology(List.of(new Site("a", "r", 1, 100)), List.of(), List.of(tenants));
    }
}
