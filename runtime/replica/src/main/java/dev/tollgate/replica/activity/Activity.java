package dev.tollgate.replica.activity;

import static dev.tollgate.model.ActivityView.OTHER_TENANTS;
import static dev.tollgate.model.ActivityView.SLOTS;
import static dev.tollgate.model.ActivityView.SLOT_MS;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.admission.requests.MemoryBudget;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.DecisionCodec;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.EventDates;
import dev.tollgate.ledger.History;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.ActivityView;
import dev.tollgate.model.Amounts;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.DateCorrection;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryFilter;
import dev.tollgate.model.TenantLimit;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A cell's running queries, and its last day in counts. It stands between the ledger and the history, and so sees each
 * event without reading it back. One thread feeds it, and any may read.
 */
public final class Activity implements History {
    /** Tenants' names are the clients' to choose. Those that the topology lists are counted apart in any case. */
    static final int MOST_TENANTS = 500;

    private static final long UNKNOWN_TIME = 0;

    /**
     * A query whose lease is held.
     *
     * @param seq that of its admission, or a lower number if an earlier release admitted it
     * @param pooled whether it counts under {@link ActivityView#OTHER_TENANTS}
     * @param bytes what its lease takes of the heap, which earlier releases did not store
     * @param leaseMs its {@link Chronology#leaseMs}, or 0 if an earlier release stored it
     */
    record Running(
            String id,
            long seq,
            long timeMs,
            String tenant,
            boolean pooled,
            long millicores,
            long kbps,
            int bytes,
            long leaseMs) {
        Running {
            bytes = bytes == 0 ? MemoryBudget.ORDINARY_BYTES : bytes;
        }

        @Nullable
        Instant time() {
            return timeMs == UNKNOWN_TIME ? null : Instant.ofEpochMilli(timeMs);
        }
    }

    /** A stretch of the history, with both ends. */
    record Span(long firstSeq, long lastSeq) {}

    /** What a checkpoint keeps. It is a stored format. It has {@code sinceSeq} only if it keeps stretches apart. */
    public record Stored(
            long lastSeq,
            long sinceMs,
            long lastBatchMs,
            List<Running> running,
            List<TenantDay.Stored> tenants,
            Incidents.Stored incidents,
            @Nullable Long sinceSeq) {}

    private final History history;
    private final RunningOrder running = new RunningOrder();
    private final LeaseBytes leaseBytes = new LeaseBytes();
    private final Map<String, TenantDay> tenants = new HashMap<>();
    private final Incidents incidents;
    private Set<String> listedTenants;
    private long unlistedTenants;
    private long lastSeq;
    private long sinceMs;
    private long lastBatchMs;
    private boolean heldLeases;
    private int featureLevel;
    private boolean dateIsInDoubt;
    private volatile List<DateCorrection> corrections;

    /** The events after this one are counted apart, since a correction of dates may begin there. */
    private long stretchSeq;

    /** Of the first event since {@link #sinceMs}. */
    private long sinceSeq = TenantDay.SETTLED;

    /** Without a stored copy that fits the ledger, the day starts anew, with the queries that are running. */
    public Activity(Snapshot ledger, @Nullable Stored stored, History history) {
        this.history = history;
        listedTenants = listedIn(ledger.charter());
        lastSeq = ledger.lastSeq();
        stretchSeq = lastSeq;
        EventDates dates = ledger.log().eventDates();
        corrections = dates == null ? List.of() : dates.chronology().dateCorrections();
        dateIsInDoubt = dates != null && dates.chronology().endsUndated();
        featureLevel = ledger.charter().featureLevel();
        String cell = ledger.charter().cells().get(ledger.cell()).name();
        if (stored != null && stored.lastSeq == lastSeq) {
            sinceMs = stored.sinceMs;
            sinceSeq = requireNonNullElse(stored.sinceSeq, TenantDay.SETTLED);
            lastBatchMs = stored.lastBatchMs;
            stored.tenants.forEach(day -> tenants.put(day.tenant(), open(day)));
            countUnlisted();
            stored.running.forEach(this::hold);
            incidents = new Incidents(cell, stored.incidents);
        } else {
            incidents = new Incidents(cell, new Incidents.Stored(List.of(), null, null));
            long seq = -ledger.leases().size();
            for (Snapshot.HeldLease lease : ledger.leases()) {
                Decided admitted = requireNonNull(history.find(lease.id()));
                hold(running(
                        requireNonNull(admitted.query()),
                        (Decision.Admission) admitted.decision(),
                        seq++,
                        UNKNOWN_TIME));
            }
        }
        heldLeases = !running.isEmpty();
    }

    @Override
    public @Nullable Decided find(String id) {
        return history.find(id);
    }

    @Override
    public Outcome.@Nullable Settled peek(String id) {
        return history.peek(id);
    }

    @Override
    public void lookAhead(Batch batch) {
        history.lookAhead(batch);
    }

    @Override
    public boolean isSurelyNew(String id) {
        return history.isSurelyNew(id);
    }

    @Override
    public @Nullable DecisionCodec codec() {
        return history.codec();
    }

    @Override
    public List<Event> eventsBackFrom(long seq, int limit) {
        return history.eventsBackFrom(seq, limit);
    }

    @Override
    public Optional<Instant> admittedAt(String id) {
        return history.admittedAt(id);
    }

    @Override
    public synchronized @Nullable String tenantOfHeld(String id) {
        Running query = running.find(id);
        return query == null ? null : query.tenant;
    }

    @Override
    public void append(Event event) {
        history.append(event);
        count(event);
    }

    /** The ledger calls it at each break in the log's dates, and a correction covers all the events between two breaks. */
    @Override
    public synchronized void redated(Chronology before, Chronology after) {
        corrections = after.dateCorrections();
        dateIsInDoubt = after.endsUndated();
        LongUnaryOperator movedMs = seq ->
                DateCorrection.byMs(after.dateCorrections(), seq) - DateCorrection.byMs(before.dateCorrections(), seq);
        long laterMs = movedMs.applyAsLong(lastSeq);
        if (!corrections.equals(before.dateCorrections())) {
            sinceMs += sinceMs == UNKNOWN_TIME ? 0 : movedMs.applyAsLong(sinceSeq);
            tenants.values().forEach(day -> {
                day.accrue(lastBatchMs);
                day.redate(movedMs);
            });
        }
        stretchSeq = lastSeq;
        tenants.values().forEach(day -> day.beginStretch(stretchSeq, laterMs == 0 ? lastBatchMs : 0));
        for (Chronology.Period outage : after.outages()) {
            if (!before.outages().contains(outage)) {
                skip(outage, laterMs);
            }
        }
    }

    /**
     * As in usage reports, each query counts only until its lease has run out.
     *
     * @param jumpedMs the last part of the outage, over which a correction has just moved the counts
     */
    private void skip(Chronology.Period outage, long jumpedMs) {
        if (jumpedMs > 0) {
            running.after(Long.MIN_VALUE)
                    .filter(query -> query.timeMs <= outage.fromMs())
                    .forEach(query -> dayOf(query)
                            .countHeld(
                                    Math.max(outage.fromMs(), outage.toMs() - jumpedMs),
                                    Math.min(outage.toMs(), outage.fromMs() + query.leaseMs),
                                    query.millicores,
                                    query.kbps));
            return;
        }
        List<Running> lapsed = running.after(Long.MIN_VALUE)
                .filter(query -> outage.fromMs() + query.leaseMs < outage.toMs())
                .sorted(Comparator.comparingLong(Running::leaseMs))
                .toList();
        lapsed.forEach(query -> dayOf(query).holdFrom(outage.fromMs() + query.leaseMs, -query.millicores, -query.kbps));
        lapsed.forEach(query -> dayOf(query).holdFrom(outage.toMs(), query.millicores, query.kbps));
    }

    private synchronized void count(Event event) {
        lastSeq = event.seq();
        long nowMs = event.time().toEpochMilli();
        if (event.concernsAQuery()) {
            moveTo(nowMs);
        }
        if (event instanceof Event.Admit admit) {
            Running query = running(admit.query(), admit.decision(), lastSeq, nowMs);
            TenantDay day = dayOf(query);
            day.accrue(nowMs);
            day.admitted(nowMs, admit.billedUsd());
            hold(query);
        } else if (event instanceof Event.Claim claim) {
            Running query = running.find(claim.id());
            if (query != null) {
                dayOf(query).billed(nowMs, claim.usd());
            }
        } else if (event instanceof Event.Release release) {
            Running query = running.remove(release.id());
            if (query != null) {
                leaseBytes.add(query.tenant, -query.bytes);
                TenantDay day = dayOf(query);
                day.accrue(nowMs);
                day.hold(-1, -query.millicores, -query.kbps);
            }
        } else if (event instanceof Event.Reject reject && reject.query() != null) {
            String tenant = reject.query().tenant();
            day(hasRoomFor(tenant) ? tenant : OTHER_TENANTS)
                    .refused(nowMs, reject.decision().reason(), lastSeq);
        } else if (event instanceof Event.Amend amend) {
            listedTenants = listedIn(amend.charter());
            featureLevel = amend.charter().featureLevel();
            countUnlisted();
        }
    }

    /** Called for each batch that the ledger has taken, after its events. */
    public synchronized void applied(Batch batch) {
        if (batch.seq() == 0) {
            // Only held leases keep a leader logging, so without them nobody knows when the last one stopped.
            incidents.epochOpened(heldLeases && lastBatchMs > 0 ? lastBatchMs : batch.timeMs(), batch.timeMs());
            return; // Its date is only one machine's, so nothing is counted or forgotten by it.
        }
        moveTo(batch.timeMs());
        for (Entry entry : batch.entries()) {
            if (entry instanceof Entry.Problems logged) {
                incidents.logged(logged.leader(), logged.problems(), batch.timeMs());
            }
        }
        if (lastBatchMs / SLOT_MS != batch.timeMs() / SLOT_MS) {
            tenants.values().removeIf(day -> day.forgetFarFrom(batch.timeMs() / SLOT_MS));
            countUnlisted();
        }
        lastBatchMs = batch.timeMs();
        heldLeases = !running.isEmpty();
    }

    public LeaseBytes leaseBytes() {
        return leaseBytes;
    }

    public synchronized Stored stored() {
        boolean apart = dateIsInDoubt && Capability.STORED_STRETCHES.isIn(featureLevel);
        return new Stored(
                lastSeq,
                sinceMs,
                lastBatchMs,
                running.after(Long.MIN_VALUE).toList(),
                tenants.values().stream()
                        .map(day -> apart ? day.storedByStretch() : day.stored())
                        .toList(),
                incidents.stored(),
                apart ? Long.valueOf(sinceSeq) : null);
    }

    /** This cell's part of the day that begins at {@code from}, for one tenant or for all. */
    public ActivityView view(Instant from, @Nullable String tenant) {
        List<ActivityView.Incident> known;
        long nowMs;
        long recordedSinceMs;
        boolean inFull;
        synchronized (this) {
            inFull = tenant != null || listedTenants.size() <= ActivityView.MOST_TENANTS_IN_FULL;
            known = incidents.since(from);
            nowMs = lastBatchMs;
            recordedSinceMs = sinceMs;
        }
        long[] admitted = new long[SLOTS];
        long[] refused = new long[SLOTS];
        List<ActivityView.TenantUse> uses = new ArrayList<>();
        for (TenantDay live : days(name -> tenant == null || name.equals(tenant))) {
            TenantDay day = copy(live);
            day.accrue(nowMs);
            ActivityView.TenantUse use = day.view(from.toEpochMilli() / SLOT_MS, nowMs, admitted, refused);
            uses.add(inFull ? use : use.withoutSlots());
        }
        return new ActivityView(
                from, SLOT_MS / 1000, Instant.ofEpochMilli(recordedSinceMs), admitted, refused, uses, known, List.of());
    }

    /** Those that were admitted after that seq, the oldest first. */
    Iterable<Running> runningAfter(long seq) {
        return () -> running.after(seq).iterator();
    }

    /** The event at its true date, as far as that is known. */
    Event corrected(Event event) {
        return DateCorrection.apply(corrections, event);
    }

    /** The stretches of the history that hold all the refusals which may match, the latest first. They may overlap. */
    List<Span> refusalSpans(QueryFilter filter) {
        // A correction moves counts by whole slots, so they may be one slot early.
        long firstSlot = filter.from() == null ? Long.MIN_VALUE : filter.from().toEpochMilli() / SLOT_MS - 1;
        long lastSlot = filter.to() == null ? Long.MAX_VALUE : filter.to().toEpochMilli() / SLOT_MS;
        Map<Long, Span> bySlot = new TreeMap<>();
        for (TenantDay live :
                days(name -> filter.tenant() == null || name.equals(filter.tenant()) || name.equals(OTHER_TENANTS))) {
            for (TenantDay.Slot slot : slotsOf(live)) {
                if (slot.number < firstSlot || slot.number > lastSlot) {
                    continue;
                }
                slot.refusals.forEach((reason, refusals) -> {
                    if (filter.reason() == null || filter.reason().equals(reason)) {
                        bySlot.merge(
                                slot.number,
                                new Span(refusals.firstSeq(), refusals.lastSeq()),
                                (one, other) -> new Span(
                                        Math.min(one.firstSeq, other.firstSeq), Math.max(one.lastSeq, other.lastSeq)));
                    }
                });
            }
        }
        return bySlot.values().stream()
                .sorted(Comparator.comparingLong(Span::lastSeq).reversed())
                .toList();
    }

    private synchronized List<TenantDay> days(Predicate<String> wanted) {
        return tenants.values().stream().filter(day -> wanted.test(day.tenant)).toList();
    }

    /** One tenant at a time, so that the lock is never held for long. */
    private synchronized TenantDay copy(TenantDay day) {
        return day.copy();
    }

    private synchronized Collection<TenantDay.Slot> slotsOf(TenantDay day) {
        return day.slots().values();
    }

    private TenantDay open(TenantDay.Stored stored) {
        TenantDay day = new TenantDay(stored);
        day.beginStretch(stretchSeq, 0);
        return day;
    }

    /** The record begins with the first time that the log tells. */
    private void moveTo(long nowMs) {
        if (sinceMs == UNKNOWN_TIME) {
            sinceMs = nowMs;
            sinceSeq = stretchSeq + 1;
            tenants.replaceAll((tenant, day) -> open(new TenantDay.Stored(tenant, nowMs, List.of())));
            running.after(Long.MIN_VALUE).forEach(query -> dayOf(query).hold(1, query.millicores, query.kbps));
        }
    }

    private Running running(Query query, Decision.Admission admission, long seq, long timeMs) {
        Placement.Reserved reserved = admission.placement().reserved();
        return new Running(
                query.id(),
                seq,
                timeMs,
                query.tenant(),
                !hasRoomFor(query.tenant()),
                Amounts.sum(reserved.millicores()),
                Amounts.sum(reserved.kbps()),
                (int) MemoryBudget.leaseBytes(query, admission.placement()),
                Chronology.leaseMs(query));
    }

    private void hold(Running query) {
        running.add(query);
        leaseBytes.add(query.tenant, query.bytes);
        dayOf(query).hold(1, query.millicores, query.kbps);
    }

    private boolean hasRoomFor(String tenant) {
        return unlistedTenants < MOST_TENANTS || tenants.containsKey(tenant) || listedTenants.contains(tenant);
    }

    private TenantDay dayOf(Running query) {
        return day(query.pooled ? OTHER_TENANTS : query.tenant);
    }

    private TenantDay day(String tenant) {
        return tenants.computeIfAbsent(tenant, name -> {
            unlistedTenants += isUnlisted(name) ? 1 : 0;
            return open(new TenantDay.Stored(name, 0, List.of()));
        });
    }

    private void countUnlisted() {
        unlistedTenants = tenants.keySet().stream().filter(this::isUnlisted).count();
    }

    private boolean isUnlisted(String tenant) {
        return !listedTenants.contains(tenant) && !tenant.equals(OTHER_TENANTS);
    }

    private static Set<String> listedIn(ClusterConfig config) {
        return config.topology().tenants().stream().map(TenantLimit::name).collect(Collectors.toSet());
    }
}
