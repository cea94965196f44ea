package dev.tollgate.replica.activity;

import static dev.tollgate.model.ActivityView.SLOTS;
import static dev.tollgate.model.ActivityView.SLOT_MS;

import dev.tollgate.model.ActivityView;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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

        Slot copy() {
            Slot copy = new Slot();
            copy.number = number;
            copy.admitted = admitted;
            copy.usd = usd;
            copy.millicoreMs = millicoreMs;
            copy.kbpsMs = kbpsMs;
            copy.refusals = Map.copyOf(refusals);
            return copy;
        }
    }

    /** Those of one reason. The seqs say where in the history to look for them. */
    record Refusals(long count, long firstSeq, long lastSeq) {}

    /** What is held is not stored, since it follows from the running queries. */
    record Stored(String tenant, long accruedAtMs, List<Slot> slots) {}

    final String tenant;
    private final TreeMap<Long, Slot> slots = new TreeMap<>();
    private Slot latest = new Slot();
    private long accruedAtMs;
    private long running;
    private long millicores;
    private long kbps;

    TenantDay(Stored stored) {
        tenant = stored.tenant;
        accruedAtMs = stored.accruedAtMs;
        stored.slots.forEach(slot -> slots.put(slot.number, slot));
        latest.number = -1;
    }

    Stored stored() {
        return new Stored(
                tenant, accruedAtMs, slots.values().stream().map(Slot::copy).toList());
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

    /** Counts what has been held since the last call. A clock that goes back counts nothing. */
    void accrue(long nowMs) {
        long from = Math.max(accruedAtMs, nowMs - SLOTS * SLOT_MS);
        while (running > 0 && from < nowMs) {
            Slot slot = slotAt(from);
            long until = Math.min(nowMs, (slot.number + 1) * SLOT_MS);
            slot.millicoreMs += (double) millicores * (until - from);
            slot.kbpsMs += (double) kbps * (until - from);
            from = until;
        }
        accruedAtMs = nowMs;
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
        Slot slot = slotAt(nowMs);
        if (!(slot.refusals instanceof TreeMap)) {
            slot.refusals = new TreeMap<>(slot.refusals);
        }
        Refusals before = slot.refusals.get(reason);
        slot.refusals.put(
                reason,
                before == null ? new Refusals(1, seq, seq) : new Refusals(before.count + 1, before.firstSeq, seq));
    }

    /** Drops the slots that are over a day from this one, either way. Returns whether nothing is left to tell. */
    boolean forgetFarFrom(long slot) {
        slots.headMap(slot - SLOTS).clear();
        slots.tailMap(slot + SLOTS).clear();
        latest = new Slot();
        latest.number = -1;
        return slots.isEmpty() && running == 0;
    }

    Collection<Slot> slots() {
        return slots.values();
    }

    /** It adds its own counts to the two arrays, which are by slot from {@code first}. */
    ActivityView.TenantUse view(long first, long nowMs, long[] admitted, long[] refused) {
        long[] meanMillicores = new long[SLOTS];
        long[] meanKbps = new long[SLOTS];
        Map<String, Long> byReason = new TreeMap<>();
        long admissions = 0;
        double usd = 0;
        for (Slot slot : slots.subMap(first, first + SLOTS).values()) {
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
            latest = slots.computeIfAbsent(number, absent -> new Slot());
            latest.number = number;
        }
        return latest;
    }
}
