package dev.tollgate.simulation;

import dev.tollgate.ledger.ArchiveMark;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.DateBounds;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.ledger.ProvenDate;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.ledger.Terms;
import dev.tollgate.ledger.Transfer;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Capability;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.CoreHours;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.GroupRound;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Link;
import dev.tollgate.model.Ownership;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.SpareNote;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws a cell's records with no leader between, and so reaches states of the ledger that whole clusters seldom do. */
final class RandomLog {
    private static final List<String> SITES = List.of("a", "b", "c");
    private static final List<String> TENANTS = List.of("t", "u");
    private static final List<String> HOLDERS = Arrays.asList("x", "y", "z", null);

    final Snapshot founding;

    private final Random random;
    private final List<Query> queries = new ArrayList<>();
    private final int cell;
    private final int highestLevel;
    private long dateMs = 1_801_400_000_000L;
    private List<String> held = List.of();
    private List<Snapshot.StoredGroup> groups = List.of();
    private String absentId = "none";
    private long stamp;
    private long epoch;
    private long seq;
    private int step = -1;

    RandomLog(long seed, int firstLevel, int highestLevel) {
        this.highestLevel = highestLevel;
        random = new Random(new SplittableRandom(seed).nextLong());
        cell = random.nextInt(SITES.size());
        founding = Snapshot.founding(ClusterConfig.found(topology(firstLevel)).foundedAt(firstLevel), cell);
    }

    /** The ledger must have applied all the earlier ones. */
    Batch next(Ledger ledger) {
        dateMs += oneIn(40) ? (random.nextInt(5) - 1) * 40_000_000L : random.nextInt(900);
        if (++step == 0 || (step > 2 && oneIn(60))) {
            seq = 0;
            return Batch.opening(++epoch, dateMs);
        }
        Snapshot snapshot = ledger.snapshot();
        groups = Objects.requireNonNullElse(snapshot.queries().groups(), List.of());
        held = snapshot.leases().stream().map(Snapshot.HeldLease::id).toList();
        queries.removeIf(earlier -> !held.contains(earlier.id()) && oneIn(10));
        return new Batch(epoch, ++seq, dateMs, entries(ledger.books()));
    }

    private List<Entry> entries(LedgerView books) {
        Estate estate = books.estate();
        List<Integer> borrowed = IntStream.range(0, estate.resourceCount())
                .filter(index -> estate.resource(index).owner() != cell)
                .boxed()
                .toList();
        if (step == 1 || oneIn(60)) {
            return borrowed.stream().map(index -> borrowAll(books, index)).toList();
        } else if (step == 2 || oneIn(30)) {
            List<Integer> limits = borrowed.stream()
                    .filter(index -> estate.resource(index).isTenantQuota()
                            || estate.resource(index).isBudget())
                    .toList();
            return List.of(new Entry.OpenShares(estate.charter().version(), limits));
        } else if (estate.has(Capability.ARCHIVE) && oneIn(25)) {
            return List.of(oneIn(2) ? new Entry.DigestOldEvents(100) : archive(books));
        } else if (estate.has(Capability.STATED_TIME) && oneIn(25)) {
            return List.of(new Entry.TimeStated(
                    oneIn(2),
                    oneIn(2) ? 0 : random.nextLong(-1L << 30, 1L << 30),
                    oneIn(2) ? null : dateMs + random.nextInt(1 << 20),
                    oneIn(3),
                    List.of(new ProvenDate.Anchor(1, step, DateBounds.ofMs(dateMs))),
                    List.of()));
        } else if (oneIn(15)) {
            return Collections.nCopies(oneIn(40) ? 400 : oneIn(4) ? 8 : 1, new Entry.Tick(Ledger.MAX_TICK_MS));
        }
        return List.of(oneIn(4) ? aboutTheCell(books) : oneIn(2) ? aboutALease(books) : admit(estate));
    }

    /** No leader tries to decide an archived ID, so those that have ended are not drawn again. */
    private Entry archive(LedgerView books) {
        queries.removeIf(earlier -> !held.contains(earlier.id()));
        absentId = "none" + step;
        return new Entry.Archived(new ArchiveMark(random.nextInt(2), books.lastSeq()));
    }

    private Entry borrowAll(LedgerView books, int resource) {
        long capacity = Math.min(1L << 40, books.estate().resource(resource).capacity());
        return new Entry.Lent(resource, cell, books.loans().returned(resource, cell) + capacity);
    }

    private Entry aboutTheCell(LedgerView books) {
        Estate estate = books.estate();
        int other = (cell + 1 + random.nextInt(2)) % SITES.size();
        int resource = random.nextInt(estate.resourceCount());
        int borrower = estate.resource(resource).owner() == cell ? other : cell;
        List<Integer> closed = estate.moves().stream().map(Ownership.Move::from).toList();
        Amendment amendment = new Amendment(estate, List.of(), books.raises());
        List<TermRequest.Pin> pins = List.of(new TermRequest.Pin(resource, 1000, books.clockMs() + 200_000));
        TermRequest term = new TermRequest(
                1,
                ++stamp,
                random.nextInt(2),
                estate.charter().version(),
                books.clockMs(),
                pins,
                dateMs,
                List.of(),
                Map.of(),
                estate.has(Capability.SPARSE_GOSSIP) && oneIn(2));
        Assignment move = new Assignment(false, List.of(pick(SITES)), List.of(pick(TENANTS)), null, null);
        Entry nothing = new Entry.Barrier();
        return switch (random.nextInt(18)) {
            case 0 -> new Entry.Lent(resource, borrower, books.loans().lent(resource, borrower) + 10_000);
            case 1 -> new Entry.Returned(resource, borrower, books.loans().returned(resource, borrower) + 5000);
            case 2 -> new Entry.Amend(amendment.edit(topology(estate.charter().featureLevel())));
            case 3 ->
                oneIn(2)
                        ? nothing
                        : new Entry.Amend(amendment.raise(
                                Math.min(highestLevel, estate.charter().featureLevel() + 1)));
            case 4 ->
                oneIn(2)
                        ? nothing
                        : new Entry.Amend(amendment.assign(pick(estate.cells()).name(), move));
            case 5 -> new Entry.TermOver(other, books.clockMs());
            case 6 -> new Entry.GrantTerm(other, term);
            case 7 -> new Entry.WriteOff(other);
            case 8 -> new Entry.WrittenOff(other, random.nextInt(3), books.clockMs(), new long[0], new long[0], closed);
            case 9 -> oneIn(5) ? new Entry.Fence(other) : new Entry.Settle(SITES.size(), estate.resourceCount());
            case 10 -> resource < books.custody().withheld().length ? new Entry.Withhold(resource, 0) : nothing;
            case 11 ->
                estate.has(Capability.SIGNED_OVER_LOANS) && oneIn(4)
                        ? new Entry.SignOver(
                                estate.charter().version(),
                                closed.stream().collect(Collectors.toMap(index -> index, index -> 90L, Math::max)),
                                false)
                        : pick(List.of(
                                new Entry.KeepLoan(other),
                                new Entry.PassOn(resource, other),
                                new Entry.Cosign(closed, other)));
            case 12 -> new Entry.DayBegun(BillingPeriod.DAY.at(dateMs));
            case 13 ->
                estate.hasLevel(FeatureLevel.THREE)
                        ? new Entry.DateProven(new ProvenDate(DateBounds.ofMs(dateMs), List.of()))
                        : nothing;
            case 14 -> closed.isEmpty() ? nothing : new Entry.Drained(random.nextInt(closed.size()));
            case 15 -> closed.isEmpty() ? nothing : new Entry.Vacated(other, List.of(0));
            default -> new Entry.HoldTerm(other, new Terms.Held(term, List.of()));
        };
    }

    private Entry aboutALease(LedgerView books) {
        String id = queries.isEmpty() ? absentId : pick(queries).id();
        if (books.estate().has(Capability.CLAIMED_ALLOWANCES) && oneIn(6)) {
            return new Entry.ClaimAllowance(
                    id, claim(pick(SITES), random.nextLong(), random.nextDouble(), random.nextInt(2_000_000)));
        }
        if (books.estate().has(Capability.METERED_SPARE) && oneIn(5)) {
            return oneIn(2) ? noteSpare(id) : countCoreHours(books.estate());
        }
        if (books.estate().has(Capability.LEASE_GROUPS) && !held.isEmpty() && oneIn(3)) {
            return groupRound(id);
        }
        return switch (random.nextInt(10)) {
            case 0 -> new Entry.Pin(id, books.clockMs() + random.nextInt(9000));
            case 1, 2 -> new Entry.Resume(id, pick(HOLDERS.subList(0, 3)));
            case 3, 4 -> new Entry.Complete(id, null, pick(HOLDERS));
            case 5 -> new Entry.Cancel(id, pick(HOLDERS));
            default -> new Entry.Renew(id);
        };
    }

    private Entry noteSpare(String id) {
        SpareNote note = oneIn(3)
                ? SpareNote.stopped(id, pick(TENANTS), new Lease.Preempted("reclaimed", pick(SITES)))
                : SpareNote.granted(id, pick(TENANTS), pick(SITES), random.nextInt(1_000_000));
        return new Entry.NoteSpare(random.nextInt(3), step - random.nextInt(20), List.of(note));
    }

    private Entry countCoreHours(Estate estate) {
        int budget = estate.resourceIndex(CoreHours.budgetName(pick(TENANTS)));
        return budget == Estate.NONE
                ? new Entry.CountCoreHours(Claims.NONE, List.of())
                : new Entry.CountCoreHours(
                        Claims.of(budget, random.nextInt(1_000_000)), oneIn(2) ? List.of(budget) : List.of());
    }

    /** Mostly the next round of one of two groups. Leases of many lengths are added, of which only some can join. */
    private Entry groupRound(String any) {
        String name = pick(List.of("g", "h"));
        Snapshot.StoredGroup group =
                groups.stream().filter(one -> one.name().equals(name)).findAny().orElse(null);
        long round = (group == null ? 0 : group.round()) + (oneIn(10) ? 2 : 1);
        double leaseS =
                group != null ? group.lengthMs() / 1000.0 : pick(queries).leaseS();
        List<String> add = queries.stream()
                .filter(query -> (query.leaseS() == leaseS && held.contains(query.id()))
                        || (query.id().equals(any) && oneIn(4)))
                .map(Query::id)
                .toList();
        List<String> drop = group == null || oneIn(3) ? List.of(any) : group.gone();
        return new Entry.RenewGroup(name, new GroupRound(round, add, drop), oneIn(2));
    }

    private Entry admit(Estate estate) {
        Query old = queries.isEmpty() || oneIn(2) ? null : pick(queries);
        String site = old == null || oneIn(4)
                ? pick(SITES)
                : old.inputs().get(0).sites().get(0);
        String holder = pick(HOLDERS);
        int cores = 1 + random.nextInt(30);
        Query query = Query.builder("q" + ++stamp, 1 + random.nextInt(60), List.of(Input.of(List.of(site), 1, cores)))
                .tenant(old == null ? pick(TENANTS) : old.tenant())
                .labels(holder == null ? Map.of() : Map.of(Holder.LABEL, holder))
                .leaseS(1 + random.nextInt(12))
                .replaces(old == null ? null : old.id())
                .build();
        queries.add(query);
        Map<String, Long> kbps = oneIn(2) ? Map.of() : Map.of("a>b", 100_000L * (1 + random.nextInt(20)));
        Placement placement =
                new Placement(List.of(), new Placement.Reserved(Map.of(site, cores * 1000L), kbps), oneIn(3) ? 0.5 : 0);
        return new Entry.Admit(
                query,
                new Decision.Admission(query.id(), placement, 0, 1),
                Map.of(site, 5000L),
                null,
                old != null && oneIn(9) ? (Long) 1000L : null,
                (old != null && oneIn(4)) ? true : null,
                null,
                (old != null && !estate.hasLevel(FeatureLevel.THREE) && oneIn(2)) ? true : null);
    }

    private Topology topology(int level) {
        return new Topology(
                SITES.stream()
                        .map(name -> new Site(name, "r" + name, 1, 60 + 40 * random.nextInt(4)))
                        .toList(),
                List.of(new Link("a", "b", 10, 0.02, 5), new Link("b", "c", 10, 0.02, 5)),
                TENANTS.stream()
                        .map(tenant -> withNewerLimits(limits(tenant), level))
                        .toList());
    }

    private TenantLimit limits(String tenant) {
        return new TenantLimit(
                tenant,
                60.0 + 20 * random.nextInt(3),
                oneIn(2) ? (Double) 5.0 : null,
                null,
                null,
                null,
                null,
                oneIn(2) ? (Double) 9.0 : null,
                oneIn(2) ? (Double) 30.0 : null,
                oneIn(2) ? Map.of(pick(SITES), 10.0) : Map.of());
    }

    /** It draws nothing at earlier levels, whose logs have pinned digests. */
    private TenantLimit withNewerLimits(TenantLimit older, int level) {
        if (!Capability.RUN_LIMITS.isIn(level)) {
            return older;
        }
        return older.toBuilder()
                .maxRunS(oneIn(2) ? (Double) (5.0 + random.nextInt(40)) : null)
                .maxDailyCoreHours(oneIn(2) ? (Double) (1.0 + random.nextInt(20)) : null)
                .maxRunning(oneIn(2) ? (Integer) (6 + random.nextInt(20)) : null)
                .parent(older.name().equals(TENANTS.get(1)) && oneIn(2) ? TENANTS.get(0) : null)
                .build();
    }

    private boolean oneIn(int draws) {
        return random.nextInt(draws) == 0;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Half of them raise an earlier one, if that has the same of two runs. */
    private static Transfer.Claim claim(String site, long draw, double margin, long microUsd) {
        return new Transfer.Claim(site, draw & 1, margin, microUsd, draw < 0 ? microUsd : 0);
    }
}
