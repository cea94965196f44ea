package dev.tollgate.admission.state;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.Run;
import dev.tollgate.ledger.RunTime;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.Snapshot.ReplacedLease;
import dev.tollgate.ledger.Tab;
import dev.tollgate.ledger.Transfer;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Footprint;
import dev.tollgate.model.Query;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's copy of the committed leases, since the ledger belongs to another thread. A group's renewal moves its members'
 * deadlines in the ledger only, so here a short lease's may be too early.
 */
public final class LiveLeases {
    /** What the ledger and the leader hold for an ordinary replaced lease. 0.4.0 counted the same, so what it admitted still fits. */
    private static final long REPLACED_LEASE_BYTES = 1000;

    /** With the digests of all the earlier holders that it keeps. */
    private static final long RESUMPTION_BYTES = 1000;

    private static final long BYTES_PER_ALLOWANCE = 100;
    private static final long BYTES_PER_CLAIM = Integer.BYTES + Long.BYTES;
    private static final int LISTS_OF_CLAIMS_PER_LEASE = 2;
    private static final int LISTS_OF_CLAIMS_PER_LINE = 6;
    private static final int TABS_INDEXED_PER_BATCH = 2000;

    private final Map<String, HeldLease> byId;

    /** Those that keep their room though they were replaced, and by the successor's ID the ones that it replaced. */
    private final Map<String, ReplacedLease> replaced = new HashMap<>();

    private final Map<String, List<String>> predecessors = new HashMap<>();
    private final Pins pins;

    /** Of the held queries that are under budgets of core-hours, and what the cell owes of those. */
    private final Map<String, Tab> tabs = new HashMap<>();

    /** The rest of those that it inherited. Only a replacement reads a tab, so a new leader need not index them first. */
    private Iterator<Tab> unindexedTabs;

    private final Map<String, Long> owedCoreHours = new TreeMap<>();
    private final Map<String, Long> replacedBytesByTenant = new HashMap<>();
    private final Map<String, Long> endedBytesByTenant = new HashMap<>();
    private final Set<String> firstOfALine = new HashSet<>();
    private long replacedBytes;

    LiveLeases(Applied opening, ResourceStates states) {
        pins = new Pins(states);
        byId = new HashMap<>(2 * opening.held().size());
        unindexedTabs = opening.debts().changed().iterator();
        addLeases(opening);
        indexTabs(TABS_INDEXED_PER_BATCH);
    }

    public @Nullable HeldLease find(String id) {
        return byId.get(id);
    }

    public Collection<HeldLease> all() {
        return Collections.unmodifiableCollection(byId.values());
    }

    /** The held ones, and those that have ended but keep their room. */
    public Stream<HeldLease> withRoom() {
        return Stream.concat(byId.values().stream(), replaced.values().stream().map(ReplacedLease::lease));
    }

    /** A lease time by which all have run out unless they are renewed, the replaced ones too. */
    public long lastDeadlineMs(long clockMs) {
        return LongStream.concat(
                        byId.values().stream().mapToLong(lease -> latestDeadlineMs(lease, clockMs)),
                        replaced.values().stream().mapToLong(old -> old.lease().deadlineMs()))
                .max()
                .orElse(0);
    }

    private static long latestDeadlineMs(HeldLease lease, long clockMs) {
        return Pins.mayBeNeededBy(lease) ? lease.deadlineMs() : clockMs + lease.lengthMs() + Ledger.MAX_TICK_MS;
    }

    /** What a replacement of that lease will pay of each budget of core-hours, if it is admitted by then. */
    public long coreHoursDueFrom(Query next, HeldLease old, Estate estate, RunTime admittedBy) {
        if (!tabs.containsKey(old.id())) {
            indexTabs(Integer.MAX_VALUE);
        }
        return Tab.dueFrom(next, old.run(), tabs.get(old.id()), estate, owedCoreHours::containsKey, admittedBy);
    }

    /** By the budget's name. */
    public Map<String, Long> owedCoreHours() {
        return Collections.unmodifiableMap(owedCoreHours);
    }

    public Pins pins() {
        return pins;
    }

    /** About how much of a replica's heap the replaced leases take. */
    public long replacedBytes() {
        return replacedBytes;
    }

    public long replacedBytesOf(String tenant) {
        return replacedBytesByTenant.getOrDefault(tenant, 0L);
    }

    /** Its leases that another caller has ended, and whose room is still kept. They are no replacements, so they count apart. */
    public long endedBytesOf(String tenant) {
        return endedBytesByTenant.getOrDefault(tenant, 0L);
    }

    /** How many of those that the held query has replaced still keep their room. */
    public long predecessorCount(String id) {
        return predecessors.getOrDefault(id, List.of()).stream()
                .filter(replaced::containsKey)
                .count();
    }

    /** What a replacement of the query can take over: its room, and what is still kept for those that it replaced. */
    public Claims roomOf(String id) {
        HeldLease lease = byId.get(id);
        return lease == null
                ? Claims.NONE
                : predecessors.getOrDefault(id, List.of()).stream()
                        .map(replaced::get)
                        .filter(Objects::nonNull)
                        .map(old -> old.lease().claims())
                        .reduce(lease.claims(), Claims::max);
    }

    /** The room that stays out past a term for the query, held or replaced, and for those that it has replaced. */
    public Claims pinnedFor(String id) {
        if (replaced.isEmpty()) { // Every release asks, and the streams below took 4% of a busy leader's thread.
            HeldLease own = byId.get(id);
            return own != null && pins.outlastsATerm(own) ? own.claims() : Claims.NONE;
        }
        Stream<HeldLease> earlier = Stream.concat(Stream.of(id), predecessors.getOrDefault(id, List.of()).stream())
                .map(replaced::get)
                .filter(Objects::nonNull)
                .map(ReplacedLease::lease);
        return Stream.concat(Stream.ofNullable(byId.get(id)), earlier)
                .filter(pins::outlastsATerm)
                .map(HeldLease::claims)
                .reduce(Claims.NONE, Claims::max);
    }

    /** Before the batch's requests are answered. */
    public void add(Applied applied) {
        applied.debts().changed().forEach(tab -> tabs.put(tab.id(), tab));
        indexTabs(TABS_INDEXED_PER_BATCH);
        addLeases(applied);
    }

    /** A tab that has changed or ended since the opening is left as it is. */
    private void indexTabs(int most) {
        for (int indexed = 0; indexed < most && unindexedTabs.hasNext(); indexed++) {
            Tab tab = unindexedTabs.next();
            if (byId.containsKey(tab.id())) {
                tabs.putIfAbsent(tab.id(), tab);
            }
        }
        if (!unindexedTabs.hasNext()) {
            unindexedTabs = Collections.emptyIterator();
        }
    }

    private void addLeases(Applied applied) {
        if (applied.debts().whole()) {
            owedCoreHours.clear();
        }
        applied.debts()
                .owed()
                .forEach((budget, owed) -> owedCoreHours.compute(budget, (same, before) -> owed == 0 ? null : owed));
        for (HeldLease lease : applied.held()) {
            pins.count(byId.put(lease.id(), lease), -1);
            pins.count(lease, 1);
        }
        for (ReplacedLease old : applied.replaced()) {
            String id = old.lease().id();
            replaced.put(id, old);
            pins.count(old.lease(), 1);
            if (!old.hasSuccessor()) {
                // No query can take this room over, and no release would ever forget the line.
                firstOfALine.add(id);
                countBytes(old, 1);
                continue;
            }
            List<String> line = predecessors.computeIfAbsent(old.successor(), successor -> new ArrayList<>());
            predecessors.getOrDefault(id, List.of()).stream()
                    .filter(replaced::containsKey)
                    .forEach(line::add);
            if (line.isEmpty()) {
                firstOfALine.add(id);
            }
            countBytes(old, 1);
            line.add(id);
        }
    }

    /** After they are, since one of them may have seen a lease that a later one ended. */
    public void removeReleased(Applied applied) {
        for (Decided ended : applied.released()) {
            pins.remove(byId.remove(ended.decision().id()));
            if (!tabs.isEmpty()) {
                tabs.remove(ended.decision().id());
            }
            if (!predecessors.isEmpty()) {
                predecessors.remove(ended.decision().id());
            }
        }
        for (String id : applied.vacated()) {
            ReplacedLease old = requireNonNull(replaced.remove(id));
            countBytes(old, -1);
            firstOfALine.remove(id);
            pins.remove(old.lease());
            predecessors.computeIfPresent(
                    old.successor(), (successor, line) -> line.remove(id) && line.isEmpty() ? null : line);
        }
    }

    private void countBytes(ReplacedLease old, int sign) {
        Run run = old.lease().run();
        long own = textsAndClaimsOf(old);
        long bytes = sign * (REPLACED_LEASE_BYTES + (own > REPLACED_LEASE_BYTES ? own : 0));
        replacedBytes += bytes;
        Map<String, Long> byTenant = old.hasSuccessor() ? replacedBytesByTenant : endedBytesByTenant;
        byTenant.merge(run == null ? "" : run.tenant(), bytes, (held, more) -> held + more == 0 ? null : held + more);
    }

    /** In bytes. It errs high, since a line's leases share their names. */
    private long textsAndClaimsOf(ReplacedLease old) {
        HeldLease lease = old.lease();
        Transfer.Line line = lease.transfer() == null ? null : lease.transfer().line();
        List<Transfer.Claim> allowances =
                lease.transfer() == null ? null : lease.transfer().claims();
        return Footprint.of(lease.id())
                + (allowances == null ? 0 : BYTES_PER_ALLOWANCE * allowances.size())
                + Footprint.of(line == null ? null : line.sites())
                + Footprint.of(lease.run() == null ? null : lease.run().tenant())
                + Footprint.of(
                        lease.resumption() == null
                                ? old.holderNames()
                                : lease.resumption().names())
                + (lease.resumption() == null ? 0 : RESUMPTION_BYTES)
                + BYTES_PER_CLAIM
                        * lease.claims().size()
                        * (LISTS_OF_CLAIMS_PER_LEASE
                                + (firstOfALine.contains(lease.id()) ? LISTS_OF_CLAIMS_PER_LINE : 0));
    }
}
