package dev.tollgate.audit;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Follows an admission on each client's clock: when it was asked for, how long it could be used, and its neglect. */
final class AdmissionCheck {
    private final Findings findings;
    private final Timelines timelines;
    private final Entitlements entitlements;
    private final Estate estate;
    private final Map<String, List<Outage>> outagesByClock;
    private long endedByOthers;

    AdmissionCheck(
            Findings findings,
            Timelines timelines,
            Entitlements entitlements,
            Estate estate,
            Map<String, List<Outage>> outagesByClock) {
        this.findings = findings;
        this.timelines = timelines;
        this.entitlements = entitlements;
        this.estate = estate;
        this.outagesByClock = outagesByClock;
    }

    long endedByOthers() {
        return endedByOthers;
    }

    void check(Dossier dossier, Fact.Decided decided, Fact.Grant grant) {
        Op ending = dossier.release == null || dossier.release.cause() == Lease.State.EXPIRED
                ? null
                : dossier.release.cause() == Lease.State.COMPLETED ? Op.COMPLETE : Op.CANCEL;
        boolean endedUnseen = ending != null && dossier.exchanges.stream().noneMatch(seen -> seen.op() == ending);
        endedByOthers += endedUnseen && !dossier.exchanges.isEmpty() ? 1 : 0;
        dossier.exchanges.stream()
                .collect(Collectors.groupingBy(Fact.Seen::clock))
                .forEach((clock, seen) -> {
                    View view = new View(clock, seen, dossier, decided, grant);
                    if (!endedUnseen && view.hasItsNamedHolder()) {
                        view.entitle(view.elsewhere(Fact.Seen::endsAsAHolder), Fact.Seen::endsAsAHolder);
                    } else {
                        view.entitle(
                                endedUnseen || view.elsewhere(Fact.Seen::asksToEnd),
                                one -> one.asksToEnd() || one.showsEnded());
                    }
                    view.markRun();
                    if (seen.stream().anyMatch(one -> one.resumed() != null)) {
                        new HandoverCheck(findings, dossier, grant.submitter(), clock).check();
                    }
                    if (!view.elsewhere(other -> other.op() == Op.SUBMIT)
                            && view.earliest(Op.SUBMIT).isPresent()) {
                        view.checkOutages();
                        if (!view.elsewhere(other -> other.op() == Op.RENEW)) {
                            view.markNeglect();
                        }
                    }
                });
    }

    /** The exchanges about one admission that were timed on one clock. */
    private final class View {
        private final String clock;
        private final List<Fact.Seen> seen;
        private final Dossier dossier;
        private final Fact.Decided decided;
        private final Fact.Grant grant;

        View(String clock, List<Fact.Seen> seen, Dossier dossier, Fact.Decided decided, Fact.Grant grant) {
            this.clock = clock;
            this.seen = seen;
            this.dossier = dossier;
            this.decided = decided;
            this.grant = grant;
        }

        /** Such a holder keeps its room whoever else ends the lease, and the record shows when it has stopped. */
        boolean hasItsNamedHolder() {
            return dossier.release != null
                    && dossier.release.awaitsHolder()
                    && dossier.release.cause() != Lease.State.EXPIRED
                    && grant.submitter() != null
                    && !grant.submitter().equals(Holder.NO_NAME)
                    && dossier.exchanges.stream().allMatch(one -> one.resumed() == null)
                    && seen.stream().anyMatch(one -> one.op() == Op.SUBMIT && one.query() == decided.query());
        }

        /** If someone else ended it, at a time unknown on this clock, it counts only as long as it was seen held. */
        void entitle(boolean endedElsewhere, Predicate<Fact.Seen> givesUp) {
            Predicate<Fact.Seen> promises = one -> one.showsHeld() && one.remainingUs() > 0;
            OptionalLong from = times(promises, Fact.Seen::answeredUs).min();
            if (from.isPresent()) {
                long until = times(promises, endedElsewhere ? Fact.Seen::sentUs : Fact.Seen::promisedUntilUs)
                        .max()
                        .orElseThrow();
                long givenUp = times(givesUp, Fact.Seen::sentUs).min().orElse(until);
                entitlements.add(clock, grant, from.getAsLong(), Math.min(until, givenUp));
            }
        }

        void checkOutages() {
            long askedUs = earliest(Op.SUBMIT).orElseThrow();
            long answeredUs =
                    times(Fact.Seen::hasRecord, Fact.Seen::answeredUs).min().orElse(Long.MAX_VALUE);
            List<String> replicaSites =
                    estate.cells().get(estate.cellIndex(decided.cell())).replicaSites();
            for (Outage outage : outagesByClock.getOrDefault(clock, List.of())) {
                if (outage.covers(askedUs, answeredUs) && outage.hides(grant.used(), replicaSites)) {
                    findings.add(
                            Promise.REACHABILITY,
                            dossier.id + " was sent and admitted during " + outage.describe() + ", and uses "
                                    + grant.used());
                }
            }
        }

        /**
         * An archive may lack the release, so there only replies show how long the lease was held. The new generation
         * shows it as held during the restore's wait too, but promises no time.
         */
        void markNeglect() {
            long heldUs = lastSent(Fact.Seen::showsHeld);
            if (dossier.release != null) {
                markNeglect(heldUs, 0);
            } else if (dossier.restore == null) {
                markNeglect(Long.MAX_VALUE, 0);
            } else {
                long promisedUs = lastSent(one -> one.showsHeld() && one.remainingUs() > 0);
                markNeglect(promisedUs, 0);
                if (heldUs > promisedUs) {
                    markNeglect(heldUs, Audit.expiryAllowanceS((double) dossier.restore.leasesEndInS()));
                }
            }
        }

        /** A renewal that got no answer may arrive at any later time, so each one allows a whole lease more. */
        private void markNeglect(long heldUs, double waitS) {
            long renewedUs = times(one -> one.op() == Op.RENEW || one.op() == Op.SUBMIT, Fact.Seen::answeredUs)
                    .max()
                    .orElseThrow();
            long lostRenewals = times(one -> one.op() == Op.RENEW && !one.hasRecord(), Fact.Seen::sentUs)
                    .count();
            if (heldUs > renewedUs) {
                double allowedS = Audit.expiryAllowanceS(grant.leaseS()) * (1 + lostRenewals) + waitS;
                timelines.add(new Timelines.Mark(
                        clock,
                        decided.cell(),
                        Timelines.Kind.UNRENEWED,
                        dossier.id,
                        decided.seq(),
                        renewedUs,
                        heldUs,
                        allowedS));
            }
        }

        /** Lease time stands still while a cell is down, so max_run_s gets the same allowance as an expiry. */
        void markRun() {
            if (grant.maxRunS() != null && seen.stream().anyMatch(dossier::showsRunning)) {
                timelines.add(new Timelines.Mark(
                        clock,
                        decided.cell(),
                        Timelines.Kind.RUNNING,
                        dossier.id,
                        decided.seq(),
                        times(dossier::showsRunning, Fact.Seen::answeredUs)
                                .min()
                                .orElseThrow(),
                        lastSent(dossier::showsRunning),
                        Audit.expiryAllowanceS(grant.maxRunS())));
            }
        }

        OptionalLong earliest(Op op) {
            return times(one -> one.op() == op, Fact.Seen::sentUs).min();
        }

        boolean elsewhere(Predicate<Fact.Seen> which) {
            return seen.size() < dossier.exchanges.size()
                    && dossier.exchanges.stream().anyMatch(one -> !one.clock().equals(clock) && which.test(one));
        }

        private long lastSent(Predicate<Fact.Seen> which) {
            return times(which, Fact.Seen::sentUs).max().orElse(Long.MIN_VALUE);
        }

        private LongStream times(Predicate<Fact.Seen> which, ToLongFunction<Fact.Seen> time) {
            return seen.stream().filter(which).mapToLong(time);
        }
    }
}
