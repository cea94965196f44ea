package dev.tollgate.model;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One step of a cell's committed history. {@code seq} counts from 1 without gaps; {@code time} is only for people. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Event.Admit.class, name = "admit"),
    @JsonSubTypes.Type(value = Event.Reject.class, name = "reject"),
    @JsonSubTypes.Type(value = Event.Release.class, name = "release"),
    @JsonSubTypes.Type(value = Event.Report.class, name = "report"),
    @JsonSubTypes.Type(value = Event.Claim.class, name = "claim"),
    @JsonSubTypes.Type(value = Event.Spare.class, name = "spare"),
    @JsonSubTypes.Type(value = Event.Keep.class, name = "keep"),
    @JsonSubTypes.Type(value = Event.Preempt.class, name = "preempt"),
    @JsonSubTypes.Type(value = Event.Loan.class, name = "loan"),
    @JsonSubTypes.Type(value = Event.Capacity.class, name = "capacity"),
    @JsonSubTypes.Type(value = Event.Amend.class, name = "topology"),
    @JsonSubTypes.Type(value = Event.Fence.class, name = "fence")
})
public sealed interface Event {
    long seq();

    Instant time();

    /** Reports go only by these events' dates. A new cell logs others by itself, before it has heard any date but one machine's. */
    default boolean concernsAQuery() {
        return this instanceof Admit
                || this instanceof Reject
                || this instanceof Release
                || this instanceof Report
                || this instanceof Claim
                || this instanceof Spare
                || this instanceof Keep
                || this instanceof Preempt;
    }

    /**
     * An admission.
     *
     * @param alreadyPaidUsd the part of its bill that the query which it replaces had paid, and not spent
     * @param shrinks true if it only keeps a part of that query's room, and counts against no quota or pool that that did not
     * @param carried what it keeps of that query's room with former owners, by the names of the closed resources
     * @param waitedS how much of its deadline it had used, if it has one, and that was a second or more
     */
    record Admit(
            long seq,
            Instant time,
            String id,
            Query query,
            Decision.Admission decision,
            @Nullable Double alreadyPaidUsd,
            @Nullable Boolean shrinks,
            @Nullable Map<String, Long> carried,
            @Nullable Double waitedS)
            implements Event {
        public Admit(
                long seq,
                Instant time,
                String id,
                Query query,
                Decision.Admission decision,
                @Nullable Double alreadyPaidUsd,
                @Nullable Boolean shrinks,
                @Nullable Map<String, Long> carried) {
            this(seq, time, id, query, decision, alreadyPaidUsd, shrinks, carried, null);
        }

        public Admit(long seq, Instant time, String id, Query query, Decision.Admission decision) {
            this(seq, time, id, query, decision, null, null, null);
        }

        public boolean onlyShrinks() {
            return Boolean.TRUE.equals(shrinks);
        }

        /** What it adds to its tenant's bills. */
        public double billedUsd() {
            return Math.max(0, decision.placement().usd() - (alreadyPaidUsd == null ? 0 : alreadyPaidUsd));
        }
    }

    /** The query is null if the ID was cancelled before any query came. */
    record Reject(
            long seq, Instant time, String id, @Nullable Query query, Decision.Rejection decision) implements Event {}

    record Release(
            long seq,
            Instant time,
            String id,
            Lease.State cause,
            @Nullable Actual actual) implements Event {}

    /** What a replaced query really used. Its holder tells that only after the release. */
    record Report(long seq, Instant time, String id, Actual actual) implements Event {}

    /**
     * The relay at that site has claimed its allowance. The query then gives its replacement no credit.
     *
     * @param margin from 0 to 1, the share of the margin that it won
     * @param usd what that adds to its tenant's bills
     * @param resentUsd null in a site's first claim. Each later one is for bytes beyond it, and this is their sum so far.
     */
    record Claim(
            long seq,
            Instant time,
            String id,
            String site,
            double margin,
            double usd,
            @Nullable Double resentUsd) implements Event {
        public Claim(long seq, Instant time, String id, String site, double margin, double usd) {
            this(seq, time, id, site, margin, usd, null);
        }
    }

    /** That site has granted the query so much more above its floor. It may come after the release. */
    record Spare(long seq, Instant time, String id, String site, double coreS) implements Event {}

    /**
     * More or less room is kept for holders that may not have heard of a replacement, or of another caller's ending. It comes on
     * top of what the query itself reserves, and may outlast its release. In the end an ID's changes add up to nothing.
     *
     * @param id the latest query of the line
     * @param change millicores by site, and thousandths by {@code SITE/NAME}
     */
    record Keep(long seq, Instant time, String id, Map<String, Long> change) implements Event {}

    /** The cluster has stopped the query, as in {@link Lease.Preempted}. It may come after the release. */
    record Preempt(long seq, Instant time, String id, String reason, String at) implements Event {}

    /**
     * Both counters of one loan, as this cell knows them after a change. The cell is its owner or its borrower.
     *
     * @param lapse set if the owner raised {@code returned}, since the term had run out: which of its write-offs it was
     */
    record Loan(
            long seq,
            Instant time,
            String resource,
            String owner,
            String borrower,
            long lent,
            long returned,
            @Nullable Long lapse)
            implements Event {
        public Loan(long seq, Instant time, String resource, String owner, String borrower, long lent, long returned) {
            this(seq, time, resource, owner, borrower, lent, returned, null);
        }
    }

    /** A new capacity of one of this cell's resources is in force. A lower one is, once the resource has drained. */
    record Capacity(long seq, Instant time, String resource, long capacity) implements Event {}

    /** The cell has taken up a version of the topology. The first event of every history is one of these. */
    record Amend(long seq, Instant time, ClusterConfig charter) implements Event {}

    /** A cell is shut out for good. */
    record Fence(long seq, Instant time, String cell) implements Event {}
}
