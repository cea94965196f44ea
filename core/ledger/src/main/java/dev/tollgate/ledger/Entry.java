package dev.tollgate.ledger;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Capability;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.DateCorrection;
import dev.tollgate.model.Decision;
import dev.tollgate.model.GroupRound;
import dev.tollgate.model.Problem;
import dev.tollgate.model.Query;
import dev.tollgate.model.SpareNote;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One record of a cell's log. Resources and cells are indexes into the estate. The type names are a stored format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Entry.Admit.class, name = "admit"),
    @JsonSubTypes.Type(value = Entry.Reject.class, name = "reject"),
    @JsonSubTypes.Type(value = Entry.Read.class, name = "read"),
    @JsonSubTypes.Type(value = Entry.Renew.class, name = "renew"),
    @JsonSubTypes.Type(value = Entry.RenewGroup.class, name = "renew_group"),
    @JsonSubTypes.Type(value = Entry.Resume.class, name = "resume"),
    @JsonSubTypes.Type(value = Entry.Complete.class, name = "complete"),
    @JsonSubTypes.Type(value = Entry.Cancel.class, name = "cancel"),
    @JsonSubTypes.Type(value = Entry.ClaimAllowance.class, name = "claim_allowance"),
    @JsonSubTypes.Type(value = Entry.NoteSpare.class, name = "note_spare"),
    @JsonSubTypes.Type(value = Entry.CountCoreHours.class, name = "count_core_hours"),
    @JsonSubTypes.Type(value = Entry.Tick.class, name = "tick"),
    @JsonSubTypes.Type(value = Entry.Barrier.class, name = "barrier"),
    @JsonSubTypes.Type(value = Entry.Problems.class, name = "problems"),
    @JsonSubTypes.Type(value = Entry.Lent.class, name = "lent"),
    @JsonSubTypes.Type(value = Entry.Returned.class, name = "returned"),
    @JsonSubTypes.Type(value = Entry.LongestLease.class, name = "longest_lease"),
    @JsonSubTypes.Type(value = Entry.GrantTerm.class, name = "grant_term"),
    @JsonSubTypes.Type(value = Entry.HoldTerm.class, name = "hold_term"),
    @JsonSubTypes.Type(value = Entry.WriteOff.class, name = "write_off"),
    @JsonSubTypes.Type(value = Entry.WrittenOff.class, name = "written_off"),
    @JsonSubTypes.Type(value = Entry.TermOver.class, name = "term_over"),
    @JsonSubTypes.Type(value = Entry.Pin.class, name = "pin"),
    @JsonSubTypes.Type(value = Entry.OpenShares.class, name = "open_shares"),
    @JsonSubTypes.Type(value = Entry.Amend.class, name = "amend"),
    @JsonSubTypes.Type(value = Entry.Fence.class, name = "fence"),
    @JsonSubTypes.Type(value = Entry.Seen.class, name = "seen"),
    @JsonSubTypes.Type(value = Entry.Archived.class, name = "archived"),
    @JsonSubTypes.Type(value = Entry.WentBack.class, name = "went_back"),
    @JsonSubTypes.Type(value = Entry.StopLifted.class, name = "stop_lifted"),
    @JsonSubTypes.Type(value = Entry.DigestOldEvents.class, name = "digest_old_events"),
    @JsonSubTypes.Type(value = Entry.Settle.class, name = "settle"),
    @JsonSubTypes.Type(value = Entry.Withhold.class, name = "withhold"),
    @JsonSubTypes.Type(value = Entry.Drained.class, name = "drained"),
    @JsonSubTypes.Type(value = Entry.Vacated.class, name = "vacated"),
    @JsonSubTypes.Type(value = Entry.BilledUntil.class, name = "billed_until"),
    @JsonSubTypes.Type(value = Entry.FormerOwnerHolds.class, name = "former_owner_holds"),
    @JsonSubTypes.Type(value = Entry.KeepLoan.class, name = "keep_loan"),
    @JsonSubTypes.Type(value = Entry.PassOn.class, name = "pass_on"),
    @JsonSubTypes.Type(value = Entry.Cosign.class, name = "cosign"),
    @JsonSubTypes.Type(value = Entry.SignOver.class, name = "sign_over"),
    @JsonSubTypes.Type(value = Entry.DayBegun.class, name = "day_begun"),
    @JsonSubTypes.Type(value = Entry.DateProven.class, name = "date_proven"),
    @JsonSubTypes.Type(value = Entry.TimeStated.class, name = "time_stated"),
    @JsonSubTypes.Type(value = Entry.Note.class, name = "note")
})
public sealed interface Entry {
    /**
     * An admission, with the leader's choices of where its room comes from.
     *
     * @param guaranteed by {@link TenantClaims#poolKey}, the millicores that come out of guarantees
     * @param carried what it takes over from the query that it replaces, of resources that have moved since
     * @param paidMicroUsd the part of its bill that the query which it replaces has paid
     * @param shrinks true for a {@link Shrink}, whose claims follow from those of the query that it replaces
     * @param expectedS how long the leader expects it to run
     * @param mayBePolled only for {@link LevelTwoPromises}: true for a replacement that could wait
     * @param waitedS as in {@link dev.tollgate.model.Event.Admit}. It is of {@link Capability#RECORDED_WAITS}.
     */
    record Admit(
            Query query,
            Decision.Admission decision,
            @Nullable Map<String, Long> guaranteed,
            @Nullable Claims carried,
            @Nullable Long paidMicroUsd,
            @Nullable Boolean shrinks,
            @Nullable Double expectedS,
            @Nullable Boolean mayBePolled,
            @Nullable Double waitedS)
            implements Entry {
        public Admit(
                Query query,
                Decision.Admission decision,
                @Nullable Map<String, Long> guaranteed,
                @Nullable Claims carried,
                @Nullable Long paidMicroUsd,
                @Nullable Boolean shrinks,
                @Nullable Double expectedS,
                @Nullable Boolean mayBePolled) {
            this(query, decision, guaranteed, carried, paidMicroUsd, shrinks, expectedS, mayBePolled, null);
        }

        public Admit(Query query, Decision.Admission decision) {
            this(query, decision, null, null, null, null, null, null);
        }

        public boolean onlyShrinks() {
            return Boolean.TRUE.equals(shrinks);
        }
    }

    record Reject(Query query, Decision.Rejection decision) implements Entry {}

    /** Reads go through the log, so that a deposed leader cannot answer them. */
    record Read(String id) implements Entry {}

    record Renew(String id) implements Entry {}

    /**
     * Renews all of a group's leases. It is of {@link Capability#LEASE_GROUPS}.
     *
     * @param listsAll whether the outcome is to list all members, and not only those that the round adds
     */
    record RenewGroup(String name, GroupRound round, boolean listsAll) implements Entry {}

    /** Renews a lease, and makes this holder its only one. It is of feature level 2. */
    record Resume(String id, String holder) implements Entry {}

    /** It speaks only for the holder that it names. With no name it ends any lease, but a named holder keeps its room. */
    record Complete(
            String id, @Nullable Actual actual, @Nullable String holder) implements Entry {
        public Complete(String id, @Nullable Actual actual) {
            this(id, actual, null);
        }
    }

    /** Likewise. */
    record Cancel(String id, @Nullable String holder) implements Entry {
        public Cancel(String id) {
            this(id, null);
        }
    }

    /** Bills a site's margin, and gives its allowance to one run of its relay. A site's first claim wins. */
    record ClaimAllowance(String id, Transfer.Claim claim) implements Entry {}

    /** One run of a node numbers what it tells this cell, so that a repeat counts once. */
    record NoteSpare(long run, long number, List<SpareNote> notes) implements Entry {}

    /**
     * Charges the queries that have run past their plans, and pays what tenants owe.
     *
     * @param paid out of the budgets of core-hours that the cell holds
     * @param spent the budgets that no cell has any more of. Queries that run on them past their plans are renewed no more.
     */
    record CountCoreHours(Claims paid, List<Integer> spent) implements Entry {}

    /** Moves lease time on, by at most {@link Ledger#MAX_TICK_MS}, and {@link RunTime} too. */
    record Tick(long elapsedMs) implements Entry {}

    /** Changes nothing. Its commit shows that the proposer still leads. */
    record Barrier() implements Entry {}

    /** All that the leader sees to be wrong, for operators. It changes nothing in the ledger. */
    record Problems(String leader, List<Problem> problems) implements Entry {}

    /** Raises a loan's {@code lent} counter: the owner decides it, and the borrower logs what it heard. */
    record Lent(int resource, int borrower, long total) implements Entry {}

    /** Raises a loan's {@code returned} counter: the borrower decides it, and the owner logs what it heard. */
    record Returned(int resource, int borrower, long total) implements Entry {}

    /** Only in logs of the first release: the longest lease that may rest on the owner's loans. */
    record LongestLease(int owner, int borrower, long seconds) implements Entry {}

    /** The owner starts the borrower's term anew. */
    record GrantTerm(int borrower, TermRequest request) implements Entry {}

    /** The borrower logs the term that it was granted, for its next leader. */
    record HoldTerm(int owner, Terms.Held term) implements Entry {}

    /** Every cell had fenced the owner before the term ran out, so none can ever hear that the loan has lapsed. */
    record KeepLoan(int owner) implements Entry {}

    /** What this cell holds of a kept loan under that closed index rests on the heir's terms from now on. */
    record PassOn(int resource, int heir) implements Entry {}

    /** What this cell holds under those closed indexes rests on the heir's terms too from now on. It is of feature level 2. */
    record Cosign(List<Integer> resources, int heir) implements Entry {}

    /**
     * What this cell holds under those closed indexes rests on their present owners' terms alone from now on. Under that
     * version, each former owner has granted a term whose lapse frees none of it. It is of feature level 4.
     *
     * @param longestS by closed index, see {@link Terms.Signer}
     * @param onlyShortens if so, they were signed over before, and only that figure changes
     */
    record SignOver(long version, Map<Integer, Long> longestS, boolean onlyShortens) implements Entry {}

    /** The owner takes back all that is not pinned, from a borrower whose term has run out. */
    record WriteOff(int borrower) implements Entry {}

    /**
     * The borrower logs the write-off that it heard of. The counters are by the owner's resources, in order.
     *
     * @param passedOn that of the request whose term ran out, or null for none
     */
    record WrittenOff(
            int owner,
            long lapses,
            long lapsedToMs,
            long[] lent,
            long[] returned,
            @Nullable List<Integer> passedOn) implements Entry {}

    /** The borrower ends the leases that rest on a term which has run out, but for those pinned past that time. */
    record TermOver(int owner, long passedMs) implements Entry {}

    /** Reads a lease, once the owners of all that it borrows have granted terms that pin it until then. */
    record Pin(String id, long untilMs) implements Entry {}

    /** The owner has granted a term that pins these quotas' standing shares under that version of the topology. */
    record OpenShares(long version, List<Integer> quotas) implements Entry {}

    record Amend(ClusterConfig charter) implements Entry {}

    record Fence(int cell) implements Entry {}

    /** How far other cells' logs have come, by cell. */
    record Seen(Map<Integer, Lineage.Mark> marks) implements Entry {}

    /**
     * The leader has read those segments back from the archive. From now on each replica, in its own time, forgets the IDs
     * that were settled in them. So no later entry may try to decide one: some replicas would take it for new.
     */
    record Archived(ArchiveMark mark) implements Entry {}

    /**
     * Another cell has seen this log further along. The commit shows that the proposer was not merely deposed.
     *
     * @param certain that cell's gossip named its recipient. Up to release 0.3.0, it may have been about another log.
     */
    record WentBack(boolean certain) implements Entry {}

    /** A {@link WentBack} that was not certain is void: each cell that could have caused it has vouched for this log. */
    record StopLifted() implements Entry {}

    /** Each replica adds up to that many more of its events from before feature level 4 to its ledger's digest. */
    record DigestOldEvents(int count) implements Entry {}

    /** Every other cell that is not fenced has logged this many sites and resources. */
    record Settle(int sites, int resources) implements Entry {}

    /** Lowers what an heir keeps back of a resource that has moved to it. */
    record Withhold(int resource, long amount) implements Entry {}

    /** Nothing is in use under the index that this move closed. Moves are numbered as the topology lists them. */
    record Drained(int move) implements Entry {}

    /** That cell holds nothing under the indexes that these moves closed, so its queries need never be outwaited there. */
    record Vacated(int cell, List<Integer> moves) implements Entry {}

    /** No bill was made after that date under the index that this move closed. It is of feature level 4. */
    record BilledUntil(int move, long dateMs) implements Entry {}

    /** The most that the former owner's own queries hold under the index that this move closed. It is of feature level 4. */
    record FormerOwnerHolds(int move, long amount) implements Entry {}

    /** What the leader can prove of the date. From the first of these on, nothing else moves a budget's day. */
    record DateProven(ProvenDate date) implements Entry {}

    /**
     * What the leader knows of the time that has passed, for reports. It is of {@link Capability#STATED_TIME}.
     *
     * @param resumes the cell serves again, after an election or a pause of its leader
     * @param stepMs how much further the log's date has moved than the leader's monotonic clock
     * @param resumedAtMs when it last resumed, in the dates of the log before that, by an agent's monotonic clock
     * @param marks while the date is unknown: this batch's date, on the clocks of some agents
     * @param guessed for the first statement: the leader's {@link EventDates#corrections}
     */
    record TimeStated(
            boolean resumes,
            long stepMs,
            @Nullable Long resumedAtMs,
            boolean knowsDate,
            List<ProvenDate.Anchor> marks,
            List<DateCorrection> guessed)
            implements Entry {}

    /** Every cell has begun this day, so none can spend in an earlier one what the release of its bills frees. */
    record DayBegun(long day) implements Entry {}

    /** What the prices have learned, for the next leader. The ledger only keeps the latest. */
    record Note(double[] figures) implements Entry {}
}
