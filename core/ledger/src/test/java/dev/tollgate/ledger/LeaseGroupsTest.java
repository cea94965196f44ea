package dev.tollgate.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.GroupRound;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import dev.tollgate.model.TenantLimit;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LeaseGroupsTest {
    private static final List<String> NONE = List.of();
    private static final List<String> ALL = List.of("a", "b", "c", "d");

    private TwoCells cells = withFourLeases();

    @Test
    void membersLiveOnAndWhatWasNeverAddedOrIsDroppedExpires() {
        assertThat(renewed(1, List.of("a", "b", "c"), NONE).remainingS()).isBetween(9.9, 10.0);
        cells.pass(8);
        renewed(2, NONE, List.of("c"));
        cells.pass(2);
        assertThat(held()).containsExactly("a", "b", "c", "d");
        cells.pass(0.25);
        assertThat(held()).containsExactly("a", "b");
        cells.pass(7.75);
        assertThat(held()).containsExactly("a", "b");
        cells.pass(0.25);
        assertThat(held()).isEmpty();
        assertThat(cells.ledger.snapshot().queries().groups()).isNull();
        assertThat(round(3, NONE, NONE)).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void onlyTheNextRoundOrTheSameAgainRenews() {
        renewed(1, ALL, NONE);
        renewed(2, NONE, List.of("d"));
        cells.pass(5);
        assertThat(List.of(round(1, ALL, NONE), round(4, NONE, NONE), round(2, NONE, List.of("c"))))
                .allMatch(Outcome.Refused.class::isInstance);
        assertThat(remainingS("a")).isLessThan(5);
        renewed(2, NONE, List.of("d"));
        assertThat(remainingS("a")).isGreaterThan(9.9);
        assertThat(remainingS("d")).isLessThan(5);
    }

    static Stream<Entry> meddling() {
        return Stream.of(
                new Entry.Cancel("a"),
                new Entry.Complete("a", null),
                new Entry.Renew("a"),
                new Entry.Resume("a", "other"),
                TwoCells.admit("next", "fra", 1, 10, "a", 0),
                new Entry.RenewGroup("other", new GroupRound(1, List.of("a"), NONE), false));
    }

    @ParameterizedTest
    @MethodSource("meddling")
    void everyAnswerNamesALeaseThatHasLeftUntilItIsDropped(Entry meddling) {
        renewed(1, ALL, NONE);
        cells.apply(meddling);
        assertThat(renewed(2, NONE, NONE).gone()).containsExactly("a");
        assertThat(renewed(2, NONE, NONE).gone()).containsExactly("a");
        assertThat(renewed(3, NONE, NONE).gone()).containsExactly("a");
        assertThat(renewed(4, NONE, List.of("a")).gone()).isEmpty();
    }

    @Test
    void anothersEndingKeepsTheRoomForAllThatTheGroupWasPromised() {
        Entry.Admit plain = TwoCells.admit("named", "fra", 50, 10, null, 0);
        cells.apply(new Entry.Admit(Holder.named(plain.query(), "me"), plain.decision()));
        renewed(1, List.of("named"), NONE);
        cells.pass(9);
        renewed(2, NONE, NONE);
        cells.apply(new Entry.Cancel("named"));
        cells.pass(10);
        assertThat(cells.reservedCores(TwoCells.FRA)).isEqualTo(50);
        cells.pass(0.25);
        assertThat(cells.reservedCores(TwoCells.FRA)).isZero();
    }

    @Test
    void whatCannotJoinIsNamedAndNotRenewed() {
        cells.apply(TwoCells.admit("long", "fra", 1, 61, null, 0));
        cells.apply(TwoCells.admit("other", "fra", 1, 20, null, 0));
        cells.apply(new Entry.Resume("d", "other"));
        cells.pass(5);
        assertThat(renewed(1, List.of("long", "a", "other", "d", "unknown"), NONE)
                        .gone())
                .containsExactly("long", "other", "d", "unknown");
        assertThat(remainingS("other")).isLessThan(15);
        assertThat(cells.ledger.snapshot().queries().groups())
                .as("a group that is mostly gone")
                .isNull();
        assertThat(remainingS("a")).isGreaterThan(9.9);
    }

    @Test
    void aMemberLeavesBeforeARoundWouldTakeItPastItsRunLimit() {
        cells = withFourLeases(new TenantLimit("default", null, null, null)
                .toBuilder().maxRunS(25.0).build());
        renewed(1, ALL, NONE);
        cells.pass(9);
        assertThat(renewed(2, NONE, NONE).gone()).isEmpty();
        cells.pass(9);
        assertThat(renewed(3, NONE, NONE).gone()).isEqualTo(ALL);
        cells.pass(1.25);
        assertThat(held()).isEmpty();
    }

    @Test
    void aMemberThatIsGivenARunLimitLeavesWithItsTime() {
        renewed(1, ALL, NONE);
        Leases leases = new Leases(cells.ledger.snapshot());
        Leases.Held member = leases.find("a");
        long deadlineMs = member.deadlineMs();
        leases.letRunOut(member);
        assertThat(leases.groups().stored().get(0).gone()).containsExactly("a");
        assertThat(member.deadlineMs()).isEqualTo(deadlineMs);
    }

    @Test
    void aRoundReportsOnlyWhatHasChangedAndMovesTheDigest() {
        renewed(1, List.of("a", "b", "c"), NONE);
        long before = cells.ledger.digest();
        Applied applied = cells.ledger.apply(new Batch(
                1, 6, 0, List.of(new Entry.RenewGroup("g", new GroupRound(2, List.of("d"), NONE), false))));
        assertThat(applied.held()).isEmpty();
        assertThat(((Outcome.GroupRenewed) applied.outcomes().get(0)).members()).hasSize(1);
        assertThat(new Ledger(cells.ledger.snapshot(), cells.history).digest())
                .isEqualTo(cells.ledger.digest())
                .isNotEqualTo(before);
    }

    @Test
    void aFullGroupTakesNoMore() {
        List<String> many = IntStream.range(0, GroupRound.MAX_MEMBERS)
                .mapToObj(n -> "q" + n)
                .toList();
        List<Entry> admits = many.stream()
                .<Entry>map(id -> TwoCells.admit(id, "fra", 0.01, 10, null, 0))
                .toList();
        cells.applyAll(admits);
        assertThat(renewed(1, many, NONE).gone()).isEmpty();
        assertThat(renewed(2, List.of("a", "b"), List.of("q0")).gone()).containsExactly("b");
    }

    private static TwoCells withFourLeases(TenantLimit... tenants) {
        TwoCells cells = new TwoCells(FeatureLevel.LATEST, tenants);
        ALL.forEach(id -> cells.apply(TwoCells.admit(id, "fra", 1, 10, null, 0)));
        return cells;
    }

    private Outcome round(long number, List<String> add, List<String> drop) {
        return cells.apply(new Entry.RenewGroup("g", new GroupRound(number, add, drop), false));
    }

    private Outcome.GroupRenewed renewed(long number, List<String> add, List<String> drop) {
        return (Outcome.GroupRenewed) round(number, add, drop);
    }

    private List<String> held() {
        return cells.ledger.snapshot().leases().stream()
                .map(Snapshot.HeldLease::id)
                .sorted()
                .toList();
    }

    private double remainingS(String id) {
        Lease lease = ((Outcome.Found) cells.apply(new Entry.Read(id))).record().lease();
        return lease.remainingS();
    }
}
