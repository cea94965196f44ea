package dev.tollgate.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LedgerTest {
    private static final int FRA = 0;
    private static final int IAD = 1;
    private static final int EU = 0;
    private static final int NA = 1;
    private static final ClusterConfig CHARTER = ClusterConfig.found(topology(10));

    private final MemoryHistory history = new MemoryHistory();
    private Ledger ledger = new Ledger(Snapshot.founding(CHARTER, EU), history);
    private long seq;

    LedgerTest() {
        ledger.apply(Batch.opening(1, 0));
    }

    private static Topology topology(int fraCores) {
        return new Topology(
                List.of(new Site("fra", "eu", 1, fraCores), new Site("iad", "na", 1, 10)),
                List.of(new Link("fra", "iad", 1, 0.05, 80)));
    }

    private static Entry admit(String id, String site, int cores, double leaseS) {
        Query query =
                Query.of(id, 10, List.of(Input.of(List.of(site), 1, cores))).withLeaseS(leaseS);
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, site, List.of(site), List.of(site))),
                new Placement.Reserved(Map.of(site, cores * 1000L), Map.of()),
                0);
        return new Entry.Admit(query, new Decision.Admission(id, placement, 0, 1));
    }

    private Outcome apply(Entry entry) {
        return ledger.apply(new Batch(1, ++seq, 0, List.of(entry))).outcomes().get(0);
    }

    private QueryRecord record(Entry entry) {
        Outcome outcome = apply(entry);
        if (outcome instanceof Outcome.Found found) {
            return found.record();
        }
        Decided settled = history.find(
                entry instanceof Entry.Cancel cancel
                        ? cancel.id()
                        : entry instanceof Entry.Renew renew ? renew.id() : ((Entry.Read) entry).id());
        assertThat(outcome).isEqualTo(new Outcome.Settled(settled.ending()));
        return settled.record();
    }

    private void tick(int times) {
        IntStream.range(0, times).forEach(i -> apply(new Entry.Tick(Ledger.MAX_TICK_MS)));
    }

    private <E extends Event> List<E> events(Class<E> type) {
        return history.events().stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    @Test
    void anAdmissionPastTheCapacityChangesNothing() {
        assertThat(record(admit("a", "fra", 6, 30)).mayRun()).isTrue();
        assertThat(apply(admit("b", "fra", 5, 30))).isInstanceOf(Outcome.Refused.class);
        assertThat(apply(new Entry.Read("b"))).isInstanceOf(Outcome.Unknown.class);
        assertThat(record(admit("c", "fra", 4, 30)).mayRun()).isTrue();
        assertThat(ledger.books().reserved()[FRA]).isEqualTo(10_000);
    }

    @Test
    void theFirstDecisionAndTheFirstEndingWin() {
        Decision first = record(admit("a", "fra", 6, 30)).decision();
        assertThat(record(admit("a", "fra", 1, 30)).decision()).isEqualTo(first);
        apply(new Entry.Complete("a", null));
        assertThat(record(new Entry.Cancel("a")).lease().state()).isEqualTo(Lease.State.COMPLETED);
        assertThat(record(new Entry.Renew("a")).mayRun()).isFalse();
        assertThat(events(Event.Release.class)).hasSize(1);
        assertThat(ledger.books().reserved()[FRA]).isZero();
    }

    @Test
    void aCancelBeforeTheQueryStopsItsAdmission() {
        apply(new Entry.Cancel("late"));
        assertThat(((Decision.Rejection) record(admit("late", "fra", 1, 30)).decision()).reason())
                .isEqualTo(Reasons.CANCELLED);
        assertThat(ledger.books().reserved()[FRA]).isZero();
    }

    @Test
    void aLeaseOutlastsWhatItPromisedAndThenExpires() {
        assertThat(record(admit("a", "fra", 1, 1)).lease().remainingS()).isBetween(0.99, 1.0);
        tick(4);
        assertThat(record(new Entry.Renew("a")).mayRun()).isTrue();
        tick(4);
        assertThat(record(new Entry.Read("a")).lease()).isEqualTo(new Lease(Lease.State.HELD, 0));
        assertThat(record(new Entry.Read("a")).mayRun()).isFalse();
        tick(1);
        assertThat(events(Event.Release.class)).extracting(Event.Release::cause).containsExactly(Lease.State.EXPIRED);
    }

    @Test
    void aLongLeaseAllowsForAFastLeader() {
        double promisedS = record(admit("a", "fra", 1, 1000)).lease().remainingS();
        tick((int) Math.ceil(promisedS * 1.003 * 1000 / Ledger.MAX_TICK_MS));
        assertThat(record(new Entry.Read("a")).held()).isTrue();
    }

    @Test
    void aClockJumpExpiresNobody() {
        apply(admit("a", "fra", 1, 1));
        apply(new Entry.Tick(3_600_000));
        assertThat(record(new Entry.Read("a")).mayRun()).isTrue();
    }

    @Test
    void aBatchOutOfTurnIsIgnored() {
        assertThat(ledger.apply(new Batch(1, 2, 0, List.of(admit("gap", "fra", 1, 30)))))
                .isNull();
        assertThat(ledger.apply(Batch.opening(2, 0))).isNotNull();
        assertThat(ledger.apply(new Batch(1, 1, 0, List.of(admit("stale", "fra", 1, 30)))))
                .isNull();
        assertThat(ledger.apply(Batch.opening(2, 0))).isNull();
        assertThat(ledger.books().liveLeases()).isZero();
    }

    @Test
    void anOwnerCannotUseWhatItLentNorLendWhatItUses() {
        apply(admit("a", "fra", 4, 30));
        assertThat(apply(new Entry.Lent(FRA, NA, 6001))).isInstanceOf(Outcome.Refused.class);
        assertThat(apply(new Entry.Lent(FRA, NA, 6000))).isInstanceOf(Outcome.Done.class);
        assertThat(apply(admit("b", "fra", 1, 30))).isInstanceOf(Outcome.Refused.class);
        apply(new Entry.Returned(FRA, NA, 1000));
        assertThat(record(admit("b", "fra", 1, 30)).mayRun()).isTrue();
    }

    @Test
    void aBorrowerStaysWithinItsLoan() {
        apply(new Entry.Lent(IAD, EU, 3000));
        assertThat(apply(admit("big", "iad", 4, 30))).isInstanceOf(Outcome.Refused.class);
        assertThat(record(admit("long", "iad", 2, 600)).mayRun()).isTrue();
        assertThat(apply(new Entry.Returned(IAD, EU, 1001))).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void aLowerCapacityTakesEffectOnceDrained() {
        apply(admit("a", "fra", 6, 30));
        apply(new Entry.Amend(CHARTER.amend(topology(4))));
        assertThat(apply(admit("b", "fra", 1, 30))).isInstanceOf(Outcome.Refused.class);
        assertThat(events(Event.Capacity.class)).isEmpty();
        apply(new Entry.Complete("a", null));
        assertThat(events(Event.Capacity.class))
                .extracting(Event.Capacity::capacity)
                .containsExactly(4000L);
    }

    @Test
    void aFencedCellsLoanComesBackOnlyAfterItsLongestLease() {
        ledger = new Ledger(Snapshot.founding(CHARTER.foundedAt(FeatureLevel.ONE), EU), new MemoryHistory());
        ledger.apply(Batch.opening(1, 0));
        apply(new Entry.Lent(FRA, NA, 6000));
        apply(new Entry.LongestLease(EU, NA, 100));
        apply(new Entry.Fence(NA));
        assertThat(apply(new Entry.Lent(FRA, NA, 7000))).isInstanceOf(Outcome.Refused.class);
        tick(4 * 101);
        assertThat(apply(new Entry.Returned(FRA, NA, 6000))).isInstanceOf(Outcome.Refused.class);
        tick(4);
        assertThat(apply(new Entry.Returned(FRA, NA, 6000))).isInstanceOf(Outcome.Done.class);
    }

    @Test
    void aRestoredLedgerKeepsItsReservationsAndTheirOrder() {
        List.of("z", "a", "m").forEach(id -> apply(admit(id, "fra", 3, 1)));
        apply(new Entry.Renew("z"));
        ledger = new Ledger(ledger.snapshot(), history);
        assertThat(apply(admit("more", "fra", 2, 30))).isInstanceOf(Outcome.Refused.class);
        tick(5);
        assertThat(events(Event.Release.class)).extracting(Event.Release::id).containsExactly("a", "m", "z");
    }

    @Test
    void entriesAboutASettledIdReadNoQuery() {
        apply(admit("a", "fra", 1, 30));
        apply(new Entry.Complete("a", null));
        ledger = new Ledger(ledger.snapshot(), new History() {
            @Override
            public void append(Event event) {
                history.append(event);
            }

            @Override
            public Decided find(String id) {
                throw new AssertionError("the query was read");
            }

            @Override
            public Outcome.Settled peek(String id) {
                return history.peek(id);
            }
        });
        assertThat(List.of(
                        new Entry.Read("a"),
                        new Entry.Renew("a"),
                        new Entry.Complete("a", null),
                        new Entry.Cancel("a"),
                        new Entry.Pin("a", 1)))
                .allSatisfy(entry -> assertThat(apply(entry)).isEqualTo(new Outcome.Settled(Lease.State.COMPLETED)));
    }
}
