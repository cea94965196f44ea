package dev.tollgate.ledger;

import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Capability;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.GuaranteeRaise;
import dev.tollgate.model.Resource;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The integer checks behind the first promise. An owner keeps its reservations plus its loans within the capacity, and
 * a borrower keeps its reservations within its loan.
 */
final class Accounts {
    static final Outcome DONE = new Outcome.Done();

    private final int cell;
    private final EventWriter events;
    private final OldLog oldLog;
    private final Loans loans;
    private Fences fences;
    private long dateMs;
    private @Nullable ProvenDate provenDate;
    private Custody custody;
    private List<GuaranteeRaise> raises;
    private Estate estate;
    private Totals reserved;
    private Totals capacityInForce;
    private long withheldDigest;

    Accounts(Snapshot snapshot, EventWriter events, OldLog oldLog) {
        this.oldLog = oldLog;
        this.events = events;
        cell = snapshot.cell();
        estate = new Estate(snapshot.charter());
        loans = new Loans(snapshot.loans());
        fences = new Fences(
                        snapshot.topology().fencedAtMs(), snapshot.topology().fencedOnMs())
                .grownTo(estate.cellCount());
        capacityInForce = Totals.of(snapshot.topology().capacityInForce());
        custody = snapshot.topology().custody();
        withheldDigest = Digests.ofAmounts(custody.withheld());
        raises = snapshot.topology().raises();
        dateMs = snapshot.queries().dateMs();
        provenDate = snapshot.queries().provenDate();
        reserved = new Totals(estate.resourceCount());
        snapshot.leases().forEach(lease -> reserve(lease.claims()));
    }

    /** Follows the date of each batch. */
    void moveTo(long timeMs) {
        dateMs = timeMs;
        dateFences();
    }

    void prove(ProvenDate date) {
        provenDate = date;
        dateFences();
    }

    /** Until a new leader proves otherwise, any time may have passed. */
    void leaderChanged() {
        provenDate = provenDate == null ? null : provenDate.afterAnElection();
    }

    @Nullable
    ProvenDate provenDate() {
        return provenDate;
    }

    /** That of the last batch. */
    long dateMs() {
        return dateMs;
    }

    /** Every period that had ended by this date is surely over. */
    long earliestDateMs() {
        return provenDate == null ? dateMs : provenDate.bounds().earliestMs();
    }

    /** No period after the one of this date has begun. */
    long latestDateMs() {
        return provenDate == null ? dateMs : provenDate.bounds().latestMs();
    }

    /** A fenced cell may have spent until its fence, so that gets the latest date, once there is one. */
    private void dateFences() {
        if (estate.has(Capability.BUDGET_PERIODS)
                && (provenDate == null || provenDate.bounds().hasLatest())) {
            fences = fences.datedAt(latestDateMs());
        }
    }

    OldLog oldLog() {
        return oldLog;
    }

    Loans loans() {
        return loans;
    }

    boolean fenced(int other) {
        return fences.has(other);
    }

    Estate estate() {
        return estate;
    }

    boolean borrowsAny(Claims claims) {
        return Arrays.stream(claims.resources())
                .anyMatch(index -> estate.resource(index).owner() != cell);
    }

    boolean shutOut() {
        return fenced(cell);
    }

    long[] capacityInForce() {
        return capacityInForce.toArray();
    }

    LedgerView books(
            long clockMs, RunTime runTime, int liveLeases, int replacedLeases, LogProgress progress, EventDates dates) {
        return new LedgerView(
                estate,
                cell,
                reserved.copy(),
                loans.copy(),
                fences,
                clockMs,
                runTime,
                dateMs,
                provenDate,
                events.tally(),
                liveLeases,
                replacedLeases,
                progress,
                custody,
                raises,
                dates);
    }

    /** Without what the checkpoints of some release lacked, and a restore could only guess. */
    long digest() {
        return Digests.of(
                estate.charter().version(),
                reserved.digest(),
                capacityInForce.digest(),
                withheldDigest,
                Digests.ofAmounts(fences.atMs()),
                loans.digest());
    }

    /** Why the claims cannot be reserved once {@code freed} is released, or null if they can. */
    @Nullable
    String obstacle(Claims claims, Claims freed) {
        if (shutOut()) {
            return "this cell is fenced";
        }
        for (int i = 0; i < claims.size(); i++) {
            int index = claims.resources()[i];
            Resource resource = estate.resource(index);
            long more = claims.amounts()[i] - freed.amountOf(index);
            boolean takesNothingNew =
                    more <= 0 && freed.amountOf(index) > 0 && estate.has(Capability.KEPT_REPLACEMENTS);
            if (more > spare(index) && !takesNothingNew) {
                return resource.name() + " has no room";
            }
            if (isPastItsPeriod(resource) && reserved.get(index) + claims.amounts()[i] > loans.openShare(index)) {
                return "the loan of " + resource.name() + " was for an earlier period";
            }
        }
        return null;
    }

    void reserve(Claims claims) {
        for (int i = 0; i < claims.size(); i++) {
            reserved.add(claims.resources()[i], claims.amounts()[i]);
        }
    }

    void release(Claims claims) {
        for (int i = 0; i < claims.size(); i++) {
            reserved.add(claims.resources()[i], -claims.amounts()[i]);
            enforceCapacityIfDrained(claims.resources()[i]);
        }
    }

    Outcome raiseLent(int resource, int borrower, long total) {
        if (!isParty(resource, borrower)) {
            return new Outcome.Refused("this cell is no party to the loan");
        }
        long more = total - loans.lent(resource, borrower);
        if (more <= 0) {
            return DONE;
        }
        if (borrower != cell
                && (more > spare(resource) || fenced(borrower) || loans.terms().lapsed(borrower))) {
            return new Outcome.Refused("there is no room for the loan");
        }
        loans.setLent(resource, borrower, total);
        writeLoan(resource, borrower, null);
        return DONE;
    }

    Outcome raiseReturned(int resource, int borrower, long total, long clockMs) {
        if (!isParty(resource, borrower)) {
            return new Outcome.Refused("this cell is no party to the loan");
        }
        long more = total - loans.returned(resource, borrower);
        if (more <= 0) {
            return DONE;
        }
        if (more > (borrower == cell ? spare(resource) : loans.outstanding(resource, borrower))) {
            return new Outcome.Refused("that much of the loan is not idle");
        }
        if (borrower != cell && fenced(borrower)) {
            if (loans.lent(resource, borrower) - total
                    < loans.stillInUse(estate, resource, borrower, fences, clockMs)) {
                return new Outcome.Refused("the fenced cell's leases may still run");
            }
            BillingPeriod period = BillingPeriod.of(estate.resource(resource).name());
            if (period != null
                    && (fences.isDated(borrower) || provenDate != null)
                    && !fences.spentNothingIn(period, borrower, earliestDateMs())) {
                return new Outcome.Refused("the fenced cell may have spent it");
            }
        }
        loans.setReturned(resource, borrower, total);
        writeLoan(resource, borrower, null);
        enforceCapacityIfDrained(resource);
        return DONE;
    }

    /** Raises the counters to those of a lapse, in which the owner decides both. */
    void writeOff(int resource, int borrower, long lent, long returned, long lapse) {
        if (returned > loans.returned(resource, borrower)) {
            loans.setLent(resource, borrower, Math.max(lent, loans.lent(resource, borrower)));
            loans.setReturned(resource, borrower, returned);
            writeLoan(resource, borrower, lapse);
            enforceCapacityIfDrained(resource);
        }
    }

    Outcome raiseLongestLease(int owner, int borrower, long seconds) {
        loans.setLongestLeaseS(owner, borrower, Math.max(seconds, loans.longestLeaseS(owner, borrower)));
        return DONE;
    }

    Outcome amend(ClusterConfig config, long clockMs) {
        if (config.version() <= estate.charter().version()) {
            return new Outcome.Refused("a later topology is already in force");
        }
        Estate before = estate;
        estate = before.next(config);
        raises = GuaranteeRaise.knownUnder(estate, GuaranteeRaise.after(raises, before, estate));
        setCustody(custody.amended(before, estate, cell, clockMs));
        fences = fences.grownTo(estate.cellCount());
        reserved = reserved.grownTo(estate.resourceCount());
        capacityInForce = capacityInForce.grownTo(estate.resourceCount());
        loans.grow(estate);
        writeCharter();
        Arrays.stream(estate.ownedBy(cell)).forEach(this::enforceCapacityIfDrained);
        return DONE;
    }

    Outcome fence(int other, long clockMs) {
        if (!fenced(other)) {
            fences = fences.adding(other, clockMs);
            dateFences();
            events.write((seq, time) -> new Event.Fence(seq, time, cellName(other)));
        }
        return DONE;
    }

    void settle(int sites, int resources) {
        setCustody(custody.settling(estate, sites, resources));
        Arrays.stream(estate.ownedBy(cell)).forEach(this::enforceCapacityIfDrained);
    }

    void withhold(int resource, long amount) {
        setCustody(custody.withholdingAtMost(resource, amount));
        enforceCapacityIfDrained(resource);
    }

    void drained(int move) {
        setCustody(custody.drained(move));
    }

    void formerOwnerHolds(int move, long amount) {
        setCustody(custody.heldByTheFormerOwner(move, amount));
    }

    void billedUntil(int move, long lastDateMs) {
        setCustody(custody.billedUntil(move, lastDateMs));
    }

    void vacated(int other, List<Integer> moves) {
        setCustody(custody.vacatedBy(other, moves));
    }

    private void setCustody(Custody changed) {
        if (changed.withheld() != custody.withheld()) {
            withheldDigest = Digests.ofAmounts(changed.withheld());
        }
        custody = changed;
    }

    void writeCharter() {
        events.write((seq, time) -> new Event.Amend(seq, time, estate.charter()));
    }

    /** Negative while a resource drains to a lowered capacity. */
    private long spare(int index) {
        Resource resource = estate.resource(index);
        long holding = resource.owner() == cell
                ? resource.capacity() - custody.withheld(index) - loans.outstanding(index)
                : loans.outstanding(index, cell);
        return holding - reserved.get(index);
    }

    /** The owner may have taken such a loan back, all but its standing share. */
    private boolean isPastItsPeriod(Resource resource) {
        return resource.owner() != cell
                && resource.isBudget()
                && estate.has(Capability.BUDGET_PERIODS)
                && !loans.terms().coversSpending(resource, latestDateMs());
    }

    private void enforceCapacityIfDrained(int index) {
        Resource resource = estate.resource(index);
        if (capacityInForce.get(index) != resource.capacity() && resource.owner() == cell && spare(index) >= 0) {
            capacityInForce.set(index, resource.capacity());
            events.write((seq, time) -> new Event.Capacity(seq, time, resource.name(), resource.capacity()));
        }
    }

    private boolean isParty(int resource, int borrower) {
        return resource < estate.resourceCount() && (estate.resource(resource).owner() == cell) != (borrower == cell);
    }

    private void writeLoan(int index, int borrower, @Nullable Long lapse) {
        Resource resource = estate.resource(index);
        events.write((seq, time) -> new Event.Loan(
                seq,
                time,
                resource.name(),
                cellName(resource.owner()),
                cellName(borrower),
                loans.lent(index, borrower),
                loans.returned(index, borrower),
                lapse));
    }

    private String cellName(int index) {
        return estate.cells().get(index).name();
    }
}
