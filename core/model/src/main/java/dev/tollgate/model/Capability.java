package dev.tollgate.model;

/**
 * A behaviour that begins at some {@link FeatureLevel}. Replicas of two releases apply one log, and old logs are applied
 * again at a start, so the ledger keeps the rule that each capability replaced. A leader needs only those above {@link
 * FeatureLevel#OLDEST}, since it decides nothing below that.
 *
 * <p>Give each new record, message or behaviour one, and use it only where {@code estate.has(...)} is true. A new record
 * or message also needs a {@code JsonTypeName}. Older nodes skip a field that they do not know, so a new optional field
 * needs no capability only if it may be lost without harm. Refuse a user's new field below its level, with {@code
 * requireFor}. Packed records store their fields by position, so add a field only at the end.
 *
 * <p>testing/upgrade/check upgrades clusters of the last two releases under load, and {@code StoredClustersIT} opens the
 * folders that each release wrote.
 */
public enum Capability {
    /** A loan has a term, and lapses when its borrower is lost. */
    LAPSING_LOANS(FeatureLevel.ONE),

    /** A cell withholds a new or moved resource until every other cell has logged it. */
    WITHHELD_RESOURCES(FeatureLevel.ONE),

    /** A loan whose borrower never asked for a term gets one. */
    ASSUMED_TERMS(FeatureLevel.TWO),

    /** A lease rests on the standing shares that it fits, though it does not fit them all. */
    PARTIAL_STANDING_SHARES(FeatureLevel.TWO),

    /** A replaced query keeps its room until its holder stops, and its successor may keep room that is overdrawn. */
    KEPT_REPLACEMENTS(FeatureLevel.TWO),

    /** A lease records its tenant, its expected end and its bill, for later leaders and replacements. */
    LEASE_DETAILS(FeatureLevel.TWO),

    /** A loan of a budget ends with its period, and a new leader's first batch does not set the date. */
    BUDGET_PERIODS(FeatureLevel.TWO),

    /** The topology records when a capacity was lowered or a guarantee raised, and what is known of each move. */
    TOPOLOGY_HISTORY(FeatureLevel.TWO),

    /** A promise that a replacement or a resume supersedes ends only when its holder says so, or its time runs out. */
    SUPERSEDED_PROMISES(FeatureLevel.THREE),

    /** A budget's day ends by a logged proof of the date, and bills that are made in doubt carry over. */
    PROVEN_DAYS(FeatureLevel.THREE),

    /**
     * The cluster has an ID, and a message that names no recipient is dropped. A cell that such a message once stopped logs
     * that it serves again.
     */
    ADDRESSED_MESSAGES(FeatureLevel.THREE),

    /** What is borrowed of a resource that has moved comes to rest on its present owner's terms alone. */
    SIGNED_OVER_LOANS(FeatureLevel.FOUR),

    /** The bills from before a budget's move end with their period, though the cells that made them are silent. */
    DATED_BUDGET_MOVES(FeatureLevel.FOUR),

    /** Any replacement that borrows no more than the old query has its pin, and not only one that is logged as a shrink. */
    INHERITED_PINS(FeatureLevel.FOUR),

    /** A lease from before {@link #LEASE_DETAILS} is given its bill, by the history. */
    RECOVERED_BILLS(FeatureLevel.FOUR),

    /** After an override, the topology's versions go on in a new range. */
    RENUMBERED_VERSIONS(FeatureLevel.FOUR),

    /** A line of replacements counts once on a standing share, even if its latest query came on to that at a renewal. */
    SHARES_BY_LINE(FeatureLevel.FOUR),

    /** A lease records what its line of replacements has been billed in all. Relays of 0.5.0 count by that. */
    BILLED_LINES(FeatureLevel.FOUR),

    /** The ledger notes how far off its events' dates were while it could not know the date. */
    CORRECTED_DATES(FeatureLevel.FOUR),

    /** The ledger keeps a digest of its events, so that replicas can tell that their histories differ. */
    DIGESTED_HISTORY(FeatureLevel.FOUR),

    /** What a replaced query really used is kept, in an event of its own. */
    REPORTS_OF_REPLACED_QUERIES(FeatureLevel.FOUR),

    /**
     * A request under a name that does not hold the query changes nothing, and a resume waits only for promises that are
     * still open.
     */
    KNOWN_HOLDERS(FeatureLevel.FOUR),

    /** Nodes send each other the most common requests, answers and echoes in a packed form. */
    PACKED_MESSAGES(FeatureLevel.FIVE),

    /** Gossip lists only the resources whose figures or prices have changed, and a request for a term implies its standing shares. */
    SPARSE_GOSSIP(FeatureLevel.FIVE),

    /** An owner names its ailing sites and links in gossip, so other leaders seldom probe what they do not use. */
    SPARSE_PROBES(FeatureLevel.FIVE),

    /** A probe may be passed on from site to site, and one echo then answers for all of them. */
    PROBE_TOURS(FeatureLevel.FIVE),

    /** An agent may probe the sites and links around it for all leaders at once. */
    PROBE_HUBS(FeatureLevel.FIVE),

    /** The agent that a client calls may start the query's probes. */
    EARLY_PROBES(FeatureLevel.FIVE),

    /** A topology may list over 1,000 tenants. */
    MANY_TENANTS(FeatureLevel.FIVE),

    /** The log's entries are packed, and the history keeps those bytes in segments. */
    PACKED_HISTORY(FeatureLevel.FIVE),

    /** Sealed segments move to an archive, and replicas keep only a hash of each ID in them. */
    ARCHIVE(FeatureLevel.FIVE),

    /** Queries and tenants have deadlines, placements have floors, and probes tell a site what is reserved there. */
    DEADLINES(FeatureLevel.FIVE),

    /** Queries may be preemptible, and then hold only spare capacity. */
    PREEMPTION(FeatureLevel.FIVE),

    /** Sites tell a query's home what spare they granted it, records say why it was stopped, and tenants have core-hours. */
    METERED_SPARE(FeatureLevel.FIVE),

    /** A tenant has a parent, whose limits and guarantees it shares, and a weight among its siblings. */
    NESTED_TENANTS(FeatureLevel.FIVE),

    /** A tenant has limits on how many of its queries run at once, and on how long each runs. */
    RUN_LIMITS(FeatureLevel.FIVE),

    /** Cells state their best waiters and their queries' expected ends, and keep free what a resource's owner holds. */
    STATED_ENDS(FeatureLevel.FIVE),

    /** Usage is summed by the values of labels. */
    LABEL_USAGE(FeatureLevel.FIVE),

    /** An ending with no name does not speak for a holder that has one, whose room is kept until it has stopped. */
    CONFIRMED_ENDINGS(FeatureLevel.FIVE),

    /** A relay claims its site's allowance in the ledger before the first byte, and its margin is billed. */
    CLAIMED_ALLOWANCES(FeatureLevel.FIVE),

    /** A hub's probes cross all of a site's links at once, and each far end answers for all that reached it. */
    PROBE_FANS(FeatureLevel.SIX),

    /** A relay that counts money is told its links' prices, and pays at first only for each link's share and margin. */
    PRICED_ALLOWANCES(FeatureLevel.SIX),

    /** The leader logs its cell's outages and the steps of its date, so that reports need not infer them. */
    STATED_TIME(FeatureLevel.FIVE),

    /** Sites have memory, GPUs and the like, which inputs ask for, placements reserve and tenants have quotas on. */
    NAMED_RESOURCES(FeatureLevel.FIVE),

    /** A leader tells a node when a query has begun to wait, so that the node can throttle those that have not. */
    STATED_WAITS(FeatureLevel.FIVE),

    /** A holder renews many leases in one request and one record. */
    LEASE_GROUPS(FeatureLevel.FIVE),

    /** The answer that ends a lease with a bill and a {@code max_usd} says what relays have claimed. */
    CLAIMS_IN_ENDINGS(FeatureLevel.SIX),

    /** A cell may remove a voter, and add a standby in its place. */
    STANDBYS(FeatureLevel.FIVE),

    /** A new cell can be the next generation of a fenced one, and answer that cell's IDs from its archive. */
    RESTORED_CELLS(FeatureLevel.FIVE),
    /**
     * Core-hours and {@code max_run_s} go by run time, kept room and growing replacements are charged, and a holder is promised
     * little more than is paid for.
     */
    PAID_PROMISES(FeatureLevel.SIX),

    /** A node asks with one request which of many queries on spare have ended, where it read each by itself. */
    JOINT_LEASE_CHECKS(FeatureLevel.SIX),

    /** Reads and cancellations of queries, and claims and offers of spare, are sent in the packed form too. */
    PACKED_CLAIMS(FeatureLevel.SIX),

    /** A version may hold back the admissions of tenants that the next one puts under a quota. */
    JOINING_TENANTS(FeatureLevel.SIX),

    /** A caller can say that it is not the holder, so that the room of a query with no label is kept too. */
    DISCLAIMED_ENDINGS(FeatureLevel.SIX),

    /** A record says when only its tenant made a query preemptible, and then does not tell its caller to run. */
    UNRESERVED_LEASES(FeatureLevel.SIX),

    /** Each replica notes in the archive which store it reads, so a restore can tell the original from a copy. */
    NOTED_READERS(FeatureLevel.SIX),

    /** An admission says how much of its deadline the query had used. */
    RECORDED_WAITS(FeatureLevel.SIX),

    /** While the date is in doubt, a checkpoint keeps apart the counts that a correction may yet move. */
    STORED_STRETCHES(FeatureLevel.SIX),

    /** A fence states what had been heard of its cell, and is refused if that has changed. */
    DATED_FENCES(FeatureLevel.SIX);

    private final int level;

    Capability(int level) {
        this.level = level;
    }

    public boolean isIn(int featureLevel) {
        return featureLevel >= level;
    }

    /** Throws an {@link InvalidInputException} for a field that a node of the last release would drop in silence. */
    public void requireFor(String field, int featureLevel) {
        if (!isIn(featureLevel)) {
            throw new InvalidInputException(
                    field, "cannot be used until every replica and agent runs this release. Leave it out until then.");
        }
    }
}
