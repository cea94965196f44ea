package dev.tollgate.ledger;

import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tollgate.model.Capability;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.GuaranteeRaise;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All of a ledger but its history. It is a stored format, in which the sections' fields all stand at the top level. The
 * leases' three fields have no record of their own, since Jackson buffers what it unwraps, and there may be millions.
 *
 * @param leases in the order in which they would expire, and then the members of groups
 */
public record Snapshot(
        @JsonUnwrapped LogSection log,
        @JsonUnwrapped TopologySection topology,
        @JsonUnwrapped QuerySection queries,
        Loans.Counters loans,
        long clockMs,
        List<HeldLease> leases,
        List<ReplacedLease> replaced) {
    /** Here and in the sections, a field that may be null is one that an earlier release did not store. */
    public Snapshot {
        replaced = requireNonNullElse(replaced, List.of());
    }

    /**
     * How far the log has been applied.
     *
     * @param eventsDigest of the events since {@link Capability#DIGESTED_HISTORY} began, or 0 before that
     * @param eventDates null if it holds nothing
     */
    public record LogSection(
            long epoch,
            long batchSeq,
            Tally tally,
            long eventsDigest,
            LogProgress progress,
            @Nullable EventDates eventDates) {
        public LogSection {
            progress = requireNonNullElseGet(progress, () -> LogProgress.from(epoch, batchSeq));
        }
    }

    /**
     * The {@link TopologyManager}'s.
     *
     * @param capacityInForce by resource; only the cell's own are kept up
     * @param fencedAtMs with {@code fencedOnMs}, the {@link Fences}
     */
    public record TopologySection(
            ClusterConfig charter,
            int cell,
            long[] capacityInForce,
            long[] fencedAtMs,
            long[] fencedOnMs,
            Custody custody,
            List<GuaranteeRaise> raises) {
        public TopologySection {
            fencedOnMs = requireNonNullElse(fencedOnMs, new long[0]);
            custody = requireNonNullElseGet(custody, () -> Custody.founding(new Estate(charter), cell));
            raises = requireNonNullElse(raises, List.of());
        }
    }

    /**
     * The {@link QueryManager}'s. Its decisions are in the history.
     *
     * @param dateMs that of the last batch, or 0
     * @param provenDate null until one is logged
     * @param awaitedReports null if there are none, like those after it
     * @param runTimeAheadMs how far {@link RunTime} is ahead of lease time
     */
    public record QuerySection(
            List<Spending.Spent> spent,
            long dateMs,
            @Nullable ProvenDate provenDate,
            @Nullable List<Long> awaitedReports,
            SpareBook.@Nullable Stored spare,
            LevelFiveTabs.@Nullable Stored coreHours,
            @Nullable List<StoredGroup> groups,
            CoreHourTabs.@Nullable Stored tabs,
            @Nullable Long runTimeAheadMs) {
        public QuerySection {
            spent = requireNonNullElseGet(spent, List::of);
        }
    }

    /** A {@link LeaseGroup}. Its members are among the leases, with its deadline. */
    public record StoredGroup(
            String name,
            long round,
            long changes,
            long lengthMs,
            long deadlineMs,
            List<String> members,
            List<String> gone) {}

    /**
     * One live reservation.
     *
     * @param pinnedMs the lease time until which the owners of all that it borrows have agreed to leave that out
     * @param onShare whether all its borrowed quotas rest on their standing shares
     * @param resumption null unless it has been taken over
     * @param someShares if only some do, its claims on those
     * @param transfer null if it has no bill, or was admitted below level 2
     * @param run null if it was admitted below level 2
     * @param runLimitMs the {@link RunTime} that no promise passes, or null if it has no {@code max_run_s} and was not stopped
     */
    public record HeldLease(
            String id,
            Claims claims,
            long lengthMs,
            long deadlineMs,
            long pinnedMs,
            boolean onShare,
            @Nullable Resumption resumption,
            @Nullable Claims someShares,
            @Nullable Transfer transfer,
            @Nullable Run run,
            @Nullable Long runLimitMs) {
        /** For one of its borrowed quotas. */
        public boolean restsOnShareOf(int quota) {
            return onShares().amountOf(quota) > 0;
        }

        /** Once it has been resumed, only its last holder may replace it, and only when no earlier one can be running. */
        public boolean mayBeReplacedBy(Query next, long clockMs) {
            return resumption == null
                    || (resumption.holder.equals(next.labels().get(Holder.LABEL)) && resumption.aloneAtMs <= clockMs);
        }

        /** The tenant's limits for a query that shrinks this one. */
        public TenantLimit shrinkingUnder(TenantLimit tenant) {
            // The length was rounded down.
            return tenant.forShrinking(
                    Math.min(Query.MAX_LEASE_S, Math.nextDown((lengthMs + 1) / 1e3)),
                    transfer == null ? 0 : transfer.microUsd() / 1e6);
        }

        private HeldLease sharingNames() {
            Run shared = run == null
                    ? null
                    : new Run(run.tenant().intern(), run.value(), run.cores(), run.expectedS(), run.fromMs());
            return new HeldLease(
                    id,
                    claims,
                    lengthMs,
                    deadlineMs,
                    pinnedMs,
                    onShare,
                    resumption,
                    someShares,
                    transfer,
                    shared,
                    runLimitMs);
        }

        /** On all its standing shares, or on none. */
        public HeldLease resting(boolean onAll) {
            return new HeldLease(
                    id, claims, lengthMs, deadlineMs, pinnedMs, onAll, resumption, null, transfer, run, runLimitMs);
        }

        public HeldLease until(long laterMs) {
            return new HeldLease(
                    id,
                    claims,
                    lengthMs,
                    laterMs,
                    pinnedMs,
                    onShare,
                    resumption,
                    someShares,
                    transfer,
                    run,
                    runLimitMs);
        }

        HeldLease endingBy(long endMs) {
            return new HeldLease(
                    id,
                    claims,
                    lengthMs,
                    Math.min(deadlineMs, endMs),
                    Math.min(pinnedMs, endMs),
                    onShare,
                    resumption,
                    someShares,
                    transfer,
                    run,
                    runLimitMs);
        }

        HeldLease pinnedToItsDeadline() {
            return new HeldLease(
                    id,
                    claims,
                    lengthMs,
                    deadlineMs,
                    deadlineMs,
                    onShare,
                    resumption,
                    someShares,
                    transfer,
                    run,
                    runLimitMs);
        }

        /** Of these claims, those on borrowed quotas rest on standing shares. */
        public Claims onShares() {
            return onShare ? claims : requireNonNullElse(someShares, Claims.NONE);
        }
    }

    /**
     * Who has last taken a lease over. Earlier holders learn from each later answer that it promises them nothing.
     *
     * @param aloneAtMs the lease time by which no earlier holder is promised any of it
     * @param previous null if the holder that it took over from has no name, or has said that it has stopped
     * @param holdersUntilMs as {@code aloneAtMs}, but without the queries that this one replaced, which {@code previous} then
     *     leaves out too. Null if it was resumed before {@link Capability#KNOWN_HOLDERS}.
     * @param superseded the digests of the latest names under which it was resumed before. Null likewise.
     */
    public record Resumption(
            String holder,
            long aloneAtMs,
            @Nullable PreviousHolder previous,
            @Nullable Long holdersUntilMs,
            @Nullable List<Long> superseded) {
        private static final int MAX_SUPERSEDED = 32;

        Resumption(String holder, long aloneAtMs, @Nullable PreviousHolder previous) {
            this(holder, aloneAtMs, previous, null, null);
        }

        /** All that it keeps. */
        public List<String> names() {
            return previous == null ? List.of(holder) : List.of(holder, previous.name);
        }

        /** If so, nobody but the submitter has ever been told that it may run. */
        boolean isTheFirstAndWaitsAt(long clockMs) {
            return superseded != null && superseded.isEmpty() && aloneAtMs > clockMs;
        }

        boolean hasSuperseded(String name) {
            return superseded != null && superseded.contains(Digests.ofText(name));
        }

        /** Those that the next holder supersedes. */
        List<Long> allHolders() {
            return Stream.concat(
                            Stream.of(Digests.ofText(holder)), requireNonNullElse(superseded, List.<Long>of()).stream())
                    .limit(MAX_SUPERSEDED)
                    .toList();
        }

        /** Only the previous holder is known by name. The promises to those before it must run out. */
        Resumption afterStopOf(String name) {
            return previous != null && previous.name.equals(name)
                    ? new Resumption(
                            holder,
                            previous.othersUntilMs,
                            null,
                            holdersUntilMs == null ? null : previous.othersUntilMs,
                            superseded)
                    : this;
        }

        /** With the time until which the queries that it replaced are now promised. */
        Resumption outwaiting(long replacedUntilMs) {
            return holdersUntilMs == null
                    ? this
                    : new Resumption(
                            holder, Math.max(holdersUntilMs, replacedUntilMs), previous, holdersUntilMs, superseded);
        }
    }

    /** {@code othersUntilMs} is the lease time past which no promise reaches that was superseded before this holder's. */
    public record PreviousHolder(String name, long othersUntilMs) {}

    /**
     * A lease that has ended, but whose holder may not have heard of its replacement, or of another's ending.
     *
     * @param successor the latest in its line of replacements, or a name that is no ID if that one is kept too
     * @param resumedUntilMs only {@link LevelTwoPromises} uses it
     * @param holderNames the names under which its holder submitted it and its replacement. Null if it was resumed, was
     *     replaced below level 3, or bore no name and was replaced below level 4.
     * @param staleShares null unless its line counts another part of the standing shares for the successor than that rests
     *     on, as it may before {@link Capability#SHARES_BY_LINE}
     */
    public record ReplacedLease(
            HeldLease lease,
            String successor,
            long resumedUntilMs,
            @Nullable List<String> holderNames,
            @Nullable Claims staleShares) {
        private static final String AFTER = "after ";

        /** One that nothing has replaced is kept as if a query had done so that holds nothing. */
        static ReplacedLease withoutSuccessor(HeldLease lease, @Nullable List<String> holderNames) {
            return sharingNames(lease, afterEndOf(lease.id()), 0, holderNames, null);
        }

        static String afterEndOf(String id) {
            return AFTER + id;
        }

        /** The ID of the last query in the line of that successor. */
        static String latestQueryOf(String successor) {
            return successor.startsWith(AFTER) ? successor.substring(AFTER.length()) : successor;
        }

        /** Whether the successor is a query. */
        public boolean hasSuccessor() {
            return !successor.startsWith(AFTER);
        }

        /** A line repeats its names, which may be long, and each would be decoded into a copy of its own. */
        @JsonCreator
        static ReplacedLease sharingNames(
                HeldLease lease,
                String successor,
                long resumedUntilMs,
                @Nullable List<String> holderNames,
                @Nullable Claims staleShares) {
            List<String> names = holderNames == null
                    ? null
                    : holderNames.stream().map(String::intern).toList();
            return new ReplacedLease(lease.sharingNames(), successor.intern(), resumedUntilMs, names, staleShares);
        }
    }

    public ClusterConfig charter() {
        return topology.charter();
    }

    public int cell() {
        return topology.cell();
    }

    /** That of the latest event. */
    public long lastSeq() {
        return log.tally().events();
    }

    /** The ledger of a cell that has applied nothing. */
    public static Snapshot founding(ClusterConfig config, int cell) {
        Estate estate = new Estate(config);
        Fences fences = Fences.none(estate.cellCount());
        for (int fenced : estate.fencedByRestores()) {
            fences = fences.adding(fenced, 0);
        }
        Custody custody = Custody.founding(estate, cell);
        long[] capacities = IntStream.range(0, estate.resourceCount())
                .mapToLong(index ->
                        custody.withheld(index) > 0 ? 0 : estate.resource(index).capacity())
                .toArray();
        return new Snapshot(
                new LogSection(-1, 0, Tally.NONE, 0, LogProgress.from(-1, 0), null),
                new TopologySection(
                        config,
                        cell,
                        capacities,
                        fences.atMs(),
                        fences.dateMs(),
                        custody,
                        GuaranteeRaise.knownUnder(estate, List.of())),
                new QuerySection(List.of(), 0, null, null, null, null, null, null, null),
                new Loans(estate).counters(),
                0,
                List.of(),
                List.of());
    }
}
