package dev.tollgate.replica.activity;

import static dev.tollgate.model.ActivityView.SLOTS;
import static dev.tollgate.model.ActivityView.SLOT_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.status.WaitingQuery;
import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.ActivityView;
import dev.tollgate.model.ActivityView.Incident;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Problem;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryFilter;
import dev.tollgate.model.QueryList.State;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.replica.Samples;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A real ledger, fed by hand, with a clock that the test moves. */
class ActivityTest {
    private static final long HOUR_MS = 3_600_000;
    private static final Problem SITE_DOWN = new Problem(Problem.SITE_UNREACHABLE, "s1", "s1 is down.");

    private final MemoryHistory history = new MemoryHistory();
    private Activity activity = new Activity(Snapshot.founding(Samples.charter(2), 0), null, history);
    private Ledger ledger = new Ledger(Snapshot.founding(Samples.charter(2), 0), activity);
    private long nowMs = 6_000_000 * SLOT_MS;
    private long epoch;
    private long seq;

    @Test
    void countsMoveToTheirTrueDatesAfterARestartToo() {
        apply(new Entry.TimeStated(true, 0, null, false, List.of(), List.of()));
        refuse("q", "a", "congested");
        restart(true);
        nowMs += 5 * HOUR_MS;
        apply(new Entry.TimeStated(false, 5 * HOUR_MS, null, true, List.of(), List.of()));

        assertThat(view().refused()[SLOTS - 1]).isEqualTo(1);
    }

    @Test
    void pagesOfEveryFilterHoldJustWhatTheHistoryDoes() {
        Random random = new Random(7);
        List<String> running = new ArrayList<>();
        for (int number = 0; number < 6000; number++) {
            nowMs += random.nextInt(3) == 0 ? 0 : random.nextInt(20_000);
            String tenant = "t" + Integer.numberOfTrailingZeros(random.nextInt());
            String id = (random.nextBoolean() ? tenant + ":" : "") + number;
            switch (random.nextInt(4)) {
                case 0 -> refuse(id, tenant, random.nextInt(20) == 0 ? "rare" : "usual");
                case 1 ->
                    apply(new Entry.Cancel(running.isEmpty() ? id : running.remove(random.nextInt(running.size()))));
                default -> {
                    admit(id, tenant);
                    running.add(id);
                }
            }
            if (number % 1500 == 0) {
                restart(true);
            }
        }
        Instant early = Instant.ofEpochMilli(nowMs - 5 * HOUR_MS);
        Instant late = Instant.ofEpochMilli(nowMs - 2 * HOUR_MS);
        for (State state : List.of(State.RUNNING, State.REFUSED)) {
            for (QueryFilter filter : List.of(
                    new QueryFilter(state, "", null, null, null, null, null),
                    new QueryFilter(state, "t3:", "t3", null, null, null, null),
                    new QueryFilter(state, "", "t0", "s0", state == State.REFUSED ? "rare" : null, null, null),
                    new QueryFilter(state, "", null, null, null, early, late))) {
                List<String> expected = new ArrayList<>();
                for (Event event : history.events()) {
                    if (event instanceof Event.Admit admit
                            && state == State.RUNNING
                            && running.contains(admit.id())
                            && filter.matches(admit.query(), admit.decision(), admit.time())) {
                        expected.add(admit.id());
                    } else if (event instanceof Event.Reject reject
                            && state == State.REFUSED
                            && reject.query() != null
                            && filter.matches(reject.query(), reject.decision(), reject.time())) {
                        expected.add(0, reject.id());
                    }
                }
                assertThat(listAll(filter)).as("%s", filter).isNotEmpty().isEqualTo(expected);
            }
        }
    }

    @Test
    void aTenantsUseIsItsMeanInEachSlotAndTheDayMovesOn() {
        admit("long", "a");
        long held = view().tenants().get(0).millicores();
        refuse("first", "b", "congested");
        nowMs += SLOT_MS;
        admit("short", "a");
        admit("brief", "a");
        nowMs += SLOT_MS / 2;
        apply(new Entry.Complete("short", null));
        apply(new Entry.Complete("brief", null));
        nowMs += 23 * HOUR_MS;
        apply(new Entry.Barrier());
        restart(true);

        ActivityView day = view();
        int first = SLOTS - 1 - 23 * 12 - 1;
        assertThat(day.tenants())
                .extracting(ActivityView.TenantUse::tenant, ActivityView.TenantUse::refused)
                .containsExactly(tuple("a", Map.of()), tuple("b", Map.of("congested", 1L)));
        long[] means = day.tenants().get(0).meanMillicores();
        assertThat(means[first - 1]).isZero();
        assertThat(means[first]).isEqualTo(held);
        assertThat(means[first + 1]).isEqualTo(2 * held);
        assertThat(means[SLOTS - 1]).isEqualTo(held);

        nowMs += 2 * HOUR_MS;
        apply(new Entry.Barrier());
        assertThat(view().tenants()).extracting(ActivityView.TenantUse::tenant).containsExactly("a");
        assertThat(LongStream.of(view().admitted()).sum()).isZero();
    }

    @Test
    void withNoStoredCopyTheRunningQueriesAreStillKnown() {
        admit("old", "a");
        admit("older", "a");
        restart(false);
        nowMs += HOUR_MS;
        admit("new", "a");
        apply(new Entry.Complete("older", null));

        assertThat(listAll(new QueryFilter(State.RUNNING, "", "a", null, null, null, null)))
                .containsExactly("old", "new");
        assertThat(view().recordedSince()).isEqualTo(Instant.ofEpochMilli(nowMs));
        assertThat(view().tenants().get(0).running()).isEqualTo(2);
        assertThat(view().tenants().get(0).meanMillicores()[SLOTS - 2]).isZero();
    }

    @Test
    void anOpeningWithAWrongDateErasesNothing() {
        refuse("q", "a", "congested");
        apply(new Entry.Problems("first", List.of()));
        take(Batch.opening(++epoch, nowMs + 400 * 24 * HOUR_MS));
        nowMs += 4000;
        take(new Batch(epoch, 1, nowMs, List.of(new Entry.Problems("second", List.of()))));

        assertThat(LongStream.of(view().refused()).sum()).isEqualTo(1);
        assertThat(view().incidents()).extracting(Incident::end).containsExactly(Instant.ofEpochMilli(nowMs));
    }

    @Test
    void madeUpTenantsCannotFillTheMemory() {
        for (int number = 0; number < 2 * Activity.MOST_TENANTS; number++) {
            refuse("q" + number, "t" + number, "congested");
        }
        assertThat(view().tenants()).hasSize(Activity.MOST_TENANTS + 1);
        assertThat(LongStream.of(view().refused()).sum()).isEqualTo(2 * Activity.MOST_TENANTS);
        assertThat(listAll(new QueryFilter(State.REFUSED, "", "t900", null, null, null, null)))
                .containsExactly("q900");
    }

    @Test
    void anIncidentOutlivesTheLeaderThatSawItBegin() {
        admit("q", "a");
        apply(new Entry.Problems("first", List.of(SITE_DOWN)));
        long beganMs = nowMs;
        restart(true);
        nowMs += 4000;
        seq = 0;
        apply(new Entry.Problems("second", List.of(SITE_DOWN)));
        nowMs += HOUR_MS;
        apply(new Entry.Problems("second", List.of()));

        assertThat(view().incidents())
                .extracting(
                        Incident::kind,
                        one -> one.start().toEpochMilli(),
                        one -> one.end().toEpochMilli())
                .containsExactly(
                        tuple(Problem.SITE_UNREACHABLE, beganMs, nowMs),
                        tuple(Problem.LEADER_CHANGED, beganMs, beganMs + 4000));
    }

    @Test
    void strandedRoomThatShrinksIsOneIncidentWithItsFirstAndItsLatestSize() {
        for (String size : List.of("90 cores", "40 cores", "5 cores")) {
            apply(new Entry.Problems("first", List.of(new Problem(Problem.ROOM_STRANDED, "east", size))));
            restart(true);
        }
        assertThat(view().incidents())
                .extracting(Incident::message, Incident::beganAs, Incident::end)
                .containsExactly(tuple("5 cores", "90 cores", null));
    }

    @Test
    void aQueryCountsOnlyForItsLeaseOfAnOutage() {
        apply(new Entry.TimeStated(true, 0, null, true, List.of(), List.of()));
        apply(new Entry.Admit(Samples.query("q").withLeaseS(3600), Samples.admission("q")));
        long held = view().tenants().get(0).millicores();
        restart(true);
        nowMs += 10 * HOUR_MS;
        apply(new Entry.TimeStated(true, 0, null, true, List.of(), List.of()));
        nowMs += HOUR_MS;
        apply(new Entry.Complete("q", null));

        assertThat(LongStream.of(view().tenants().get(0).meanMillicores()).sum() * SLOT_MS)
                .isEqualTo(held * 2 * HOUR_MS);
    }

    @Test
    void countsMoveToTheirTrueDates() {
        apply(new Entry.TimeStated(true, 0, null, false, List.of(), List.of()));
        admit("q", "a");
        nowMs += 5 * HOUR_MS;
        apply(new Entry.TimeStated(false, 5 * HOUR_MS, null, true, List.of(), List.of()));

        assertThat(view().recordedSince()).isEqualTo(Instant.ofEpochMilli(nowMs));
        assertThat(LongStream.of(view().admitted()).sum()).isEqualTo(1);
        assertThat(view().admitted()[SLOTS - 1]).isEqualTo(1);
        assertThat(view().tenants()).extracting(ActivityView.TenantUse::running).containsExactly(1L);
    }

    @Test
    void aCorrectionAfterAnOutageLosesNoRefusalAndMovesOnlyTheMisdated() {
        apply(new Entry.TimeStated(true, 0, null, true, List.of(), List.of()));
        refuse("before", "a", "congested");
        admit("q", "a");
        nowMs += 1000;
        apply(new Entry.TimeStated(true, 0, null, false, List.of(), List.of()));
        refuse("misdated", "a", "congested");
        nowMs += 5 * HOUR_MS;
        apply(new Entry.TimeStated(false, 5 * HOUR_MS, null, true, List.of(), List.of()));
        refuse("after", "a", "congested");

        Instant lately = Instant.ofEpochMilli(nowMs - HOUR_MS);
        for (int restarts = 0; restarts < 2; restarts++) {
            assertThat(listAll(new QueryFilter(State.REFUSED, "", null, null, null, null, null)))
                    .containsExactly("after", "misdated", "before");
            assertThat(listAll(new QueryFilter(State.REFUSED, "", null, null, null, lately, null)))
                    .containsExactly("after", "misdated");
            assertThat(view().refused()[SLOTS - 1]).isEqualTo(2);
            assertThat(view().refused()[SLOTS - 1 - 60]).isEqualTo(1);
            assertThat(view().admitted()[SLOTS - 1 - 60]).isEqualTo(1);
            assertThat(view().tenants().get(0).meanMillicores()[SLOTS - 1 - 60]).isPositive();
            assertThat(view().tenants().get(0).meanMillicores()[SLOTS - 1 - 30]).isZero();
            restart(true);
        }
    }

    private void admit(String id, String tenant) {
        apply(new Entry.Admit(Samples.query(id).withTenant(tenant), Samples.admission(id)));
    }

    private void refuse(String id, String tenant, String reason) {
        Query query = Samples.query(id).withTenant(tenant);
        apply(new Entry.Reject(query, new Decision.Rejection(id, reason, true, null, List.of(), "")));
    }

    private void apply(Entry entry) {
        if (seq == 0) {
            take(Batch.opening(++epoch, nowMs));
        }
        take(new Batch(epoch, ++seq, nowMs, List.of(entry)));
    }

    private void take(Batch batch) {
        assertThat(ledger.apply(batch)).isNotNull();
        activity.applied(batch);
    }

    private void restart(boolean withStoredCopy) {
        Activity.Stored stored = Binary.decode(Binary.encode(activity.stored()), Activity.Stored.class);
        Snapshot snapshot = ledger.snapshot();
        activity = new Activity(snapshot, withStoredCopy ? stored : null, history);
        ledger = new Ledger(snapshot, activity);
    }

    private ActivityView view() {
        return activity.view(Instant.ofEpochMilli((nowMs / SLOT_MS - SLOTS + 1) * SLOT_MS), null);
    }

    private List<String> listAll(QueryFilter filter) {
        List<String> ids = new ArrayList<>();
        Long position = null;
        do {
            Request.ListQueries request = new Request.ListQueries(filter, position, 7);
            Answer.Listed page = filter.state() == State.RUNNING
                    ? QueryLister.running(activity, request)
                    : QueryLister.refused(
                            activity,
                            (after, limit) -> history.events()
                                    .subList((int) after, (int) after + Math.min(limit, 1 + (int) after % 40)),
                            request);
            page.items().forEach(item -> ids.add(item.row().id()));
            position = page.next();
        } while (position != null);
        return Collections.unmodifiableList(ids);
    }

    @Test
    void theLeasesBytesOutlastACheckpointAndEndWithThem() {
        admit("small", "a");
        apply(new Entry.Admit(
                Samples.query("large").withTenant("b").withLabels(Map.of("text", "x".repeat(1000))),
                Samples.admission("large")));
        long total = activity.leaseBytes().total();
        for (boolean withStoredCopy : List.of(true, false)) {
            restart(withStoredCopy);
            assertThat(activity.leaseBytes().total()).isEqualTo(total);
            assertThat(activity.leaseBytes().of("b"))
                    .isGreaterThan(activity.leaseBytes().of("a") + 2000);
        }
        apply(new Entry.Complete("small", null));
        apply(new Entry.Cancel("large"));
        assertThat(activity.leaseBytes().total()).isZero();
    }

    @Test
    void listedTenantsTakeNoPlaceOfAnUnlistedOne() {
        ClusterConfig config = ledger.snapshot().charter();
        List<TenantLimit> listed = IntStream.range(0, Activity.MOST_TENANTS)
                .mapToObj(number -> new TenantLimit("listed" + number, null, null, 5.0))
                .toList();
        apply(new Entry.Amend(config.amend(
                new Topology(config.topology().sites(), config.topology().links(), listed))));
        listed.forEach(tenant -> refuse("of-" + tenant.name(), tenant.name(), "congested"));
        restart(true);
        refuse("last", "newcomer", "congested");
        assertThat(view().tenants()).extracting(ActivityView.TenantUse::tenant).contains("newcomer");
    }

    @Test
    void pagesOfTheLineSkipNobodyAsItMoves() {
        List<WaitingQuery> line = IntStream.range(0, 5)
                .mapToObj(place -> new WaitingQuery(Samples.query("q" + place), place, 9 - place, null, Map.of()))
                .toList();
        QueryFilter all = new QueryFilter(State.WAITING, "", null, null, null, null, null);
        Answer.Listed first = QueryLister.waiting(line, Instant.EPOCH, 100, new Request.ListQueries(all, null, 2));
        Answer.Listed second = QueryLister.waiting(
                line.subList(2, 5), Instant.EPOCH, 100, new Request.ListQueries(all, first.next(), 3));
        assertThat(second.items()).extracting(item -> item.row().id()).containsExactly("q2", "q3", "q4");
        assertThat(second.next()).isNull();
    }
}
