package dev.tollgate.replica.activity;

import static dev.tollgate.model.ActivityView.SLOTS;
import static dev.tollgate.model.ActivityView.SLOT_MS;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.ActivityView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** What one tenant's queries hold in a cell now, and their counts for each slot of the last day. */
final class TenantDay {
    /** One tenant's counts in one slot. Its public fields are a stored format. */
    static final class Slot {
        public long number;
        public long admitted;
        public double usd;
        public double millicoreMs;
        public double kbpsMs;
        public Map<String, Refusals> refusals = Map.of();

        static Slot numbered(long number) {
            Slot slot = new Slot();
            slot.number = number;
            return slot;
        }

        void add(Slot more) {
            admitted += more.admitted;
            usd += more.usd;
            millicoreMs += more.millicoreMs;
            kbpsMs += more.kbpsMs;
            more.refusals.forEach(this::add);
        }

        void add(String reason, Refusals more) {
            if (!(refusals instanceof TreeMap)) {
                refusals = new TreeMap<>(refusals);
            }
            refusals.merge(reason, more, Refusals::plus);
        }
    }

    /** Those of one reason. The seqs say where in the history to look for them. */
    record Refusals(long count, long firstSeq, long lastSeq) {
        Refusals plus(Refusals more) {
            return new Refusals(count + more.count, Math.min(firstSeq, more.firstSeq), Math.max(lastSeq, more.lastSeq));
        }
    }

    /**
     * What is held is not stored, since it follows from the running queries.
     *
     * @param stretches the counts that are not in {@code slots}, since a correction may yet move them
     */
    record Stored(
            String tenant,
            long accruedAtMs,
            List<Slot> slots,
            @Nullable List<StoredStretch> stretches) {
        Stored(String tenant, long accruedAtMs, List<Slot> slots) {
            this(tenant, accruedAtMs, slots, null);
        }
    }

    record StoredStretch(long afterSeq, List<Slot> slots) {}

    /** The counts of the events after that one, up to the next stretch. A correction of dates moves a stretch as a whole. */
    private static final class Stretch {
        final long afterSeq;
        TreeMap<Long, Slot> slots = new TreeMap<>();

        Stretch(long afterSeq) {
            this.afterSeq = afterSeq;
        }

        void add(Slot counts, long number) {
            slots.computeIfAbsent(number, Slot::numbered).add(counts);
        }

        /** With copies, since a checkpoint is written while the counts go on. */
        StoredStretch stored() {
            Stretch copy = new Stretch(afterSeq);
            slots.forEach((number, slot) -> copy.add(slot, number));
            return new StoredStretch(afterSeq, List.copyOf(copy.slots.values()));
        }
    }

    /** Stands for the start of counts that no correction can tell apart any more. */
    static final long SETTLED = -1;

    /** Each election begins one, and a cell learns the date within a few. */
    private static final int MOST_STRETCHES = 16;

    final String tenant;

    /** The first is {@link #SETTLED}, and the last takes the new counts. */
    private final List<Stretch> stretches = new ArrayList<>(List.of(new Stretch(SETTLED)));

    private Slot latest = Slot.numbered(-1);
    private long accruedAtMs;
    private long running;
    private long millicores;
    private long kbps;

    TenantDay(Stored stored) {
        tenant = stored.tenant;
        accruedAtMs = stored.accruedAtMs;
        stored.slots.forEach(slot -> stretches.get(0).slots.put(slot.number, slot));
        for (StoredStretch apart : requireNonNullElse(stored.stretches, List.<StoredStretch>of())) {
            stretches.add(new Stretch(apart.afterSeq));
            apart.slots.forEach(slot -> current().slots.put(slot.number, slot));
        }
    }

    /** Keeps the counts of later events apart. What is held is first counted until that time. */
    void beginStretch(long afterSeq, long timeMs) {
        accrue(Math.max(accruedAtMs, timeMs));
        stretches.removeIf(stretch -> stretch.afterSeq != SETTLED && stretch.slots.isEmpty());
        if (stretches.size() > MOST_STRETCHES) {
            stretches.remove(1).slots.forEach((number, slot) -> stretches.get(0).add(slot, number));
        }
        stretches.add(new Stretch(afterSeq));
        latest = Slot.numbered(-1);
    }

    /** Moves each stretch by whole slots, as its first event has moved. */
    void redate(LongUnaryOperator movedMsBySeq) {
        for (Stretch stretch : stretches.subList(1, stretches.size())) {
            long byMs = movedMsBySeq.applyAsLong(stretch.afterSeq + 1);
            if (byMs != 0) {
                TreeMap<Long, Slot> old = stretch.slots;
                stretch.slots = new TreeMap<>();
                old.forEach((number, slot) -> stretch.add(slot, number + Math.floorDiv(byMs, SLOT_MS)));
                accruedAtMs += stretch == current() ? byMs : 0;
            }
        }
        latest = Slot.numbered(-1);
    }

    Stored stored() {
        return new Stored(tenant, accruedAtMs, List.copyOf(slots().values()));
    }

    Stored storedByStretch() {
        List<StoredStretch> all = stretches.stream().map(Stretch::stored).toList();
        return new Stored(tenant, accruedAtMs, all.get(0).slots, List.copyOf(all.subList(1, all.size())));
    }

    TenantDay copy() {
        TenantDay copy = new TenantDay(stored());
        copy.hold(running, millicores, kbps);
        return copy;
    }

    void hold(long queries, long moreMillicores, long moreKbps) {
        running += queries;
        millicores += moreMillicores;
        kbps += moreKbps;
    }

    /** Changes what counts as held from then on, or from the last count if that is later. */
    void holdFrom(long timeMs, long moreMillicores, long moreKbps) {
        accrue(Math.max(accruedAtMs, timeMs));
        hold(0, moreMillicores, moreKbps);
    }

    /** Counts what has been held since the last call. A clock that goes back counts nothing. */
    void accrue(long nowMs) {
        if (running > 0) {
            countHeld(accruedAtMs, nowMs, millicores, kbps);
        }
        accruedAtMs = nowMs;
    }

    void countHeld(long fromMs, long toMs, long heldMillicores, long heldKbps) {
        long from = Math.max(fromMs, toMs - SLOTS * SLOT_MS);
        while (from < toMs) {
            Slot slot = slotAt(from);
            long until = Math.min(toMs, (slot.number + 1) * SLOT_MS);
            slot.millicoreMs += (double) heldMillicores * (until - from);
            slot.kbpsMs += (double) heldKbps * (until - from);
            from = until;
        }
    }

    void admitted(long nowMs, double usd) {
        Slot slot = slotAt(nowMs);
        slot.admitted++;
        slot.usd += usd;
    }

    void billed(long nowMs, double usd) {
        slotAt(nowMs).usd += usd;
    }

    void refused(long nowMs, String reason, long seq) {
        slotAt(nowMs).add(reason, new Refusals(1, seq, seq));
    }

    /** Drops the slots that are over a day from this one, either way. Returns whether nothing is left to tell. */
    boolean forgetFarFrom(long slot) {
        for (Stretch stretch : stretches) {
            stretch.slots.headMap(slot - SLOTS).clear();
            stretch.slots.tailMap(slot + SLOTS).clear();
        }
        latest = Slot.numbered(-1);
        return running == 0 && stretches.stream().allMatch(stretch -> stretch.slots.isEmpty());
    }

    /** A copy, with the stretches added up. */
    NavigableMap<Long, Slot> slots() {
        Stretch all = new Stretch(SETTLED);
        stretches.forEach(stretch -> stretch.slots.forEach((number, slot) -> all.add(slot, number)));
        return all.slots;
    }

    /** It adds its own counts to the two arrays, which are by slot from {@code first}. */
    ActivityView.TenantUse view(long first, long nowMs, long[] admitted, long[] refused) {
        long[] meanMillicores = new long[SLOTS];
        long[] meanKbps = new long[SLOTS];
        Map<String, Long> byReason = new TreeMap<>();
        long admissions = 0;
        double usd = 0;
        for (Slot slot : slots().subMap(first, first + SLOTS).values()) {
            int index = (int) (slot.number - first);
            long elapsedMs = nowMs - slot.number * SLOT_MS;
            long lengthMs = elapsedMs > 0 ? Math.min(SLOT_MS, elapsedMs) : SLOT_MS;
            meanMillicores[index] = Math.round(slot.millicoreMs / lengthMs);
            meanKbps[index] = Math.round(slot.kbpsMs / lengthMs);
            admitted[index] += slot.admitted;
            admissions += slot.admitted;
            usd += slot.usd;
            slot.refusals.forEach((reason, refusals) -> {
                refused[index] += refusals.count;
                byReason.merge(reason, refusals.count, Long::sum);
            });
        }
        return new ActivityView.TenantUse(
                tenant, running, millicores, kbps, admissions, byReason, usd, meanMillicores, meanKbps, null);
    }

    private Slot slotAt(long timeMs) {
        long number = timeMs / SLOT_MS;
        if (latest.number != number) {
            latest = current().slots.computeIfAbsent(number, Slot::numbered);
        }
        return latest;
    }

    private Stretch current() {
        return stretches.get(stretches.size() - 1);
    }
}
