package dev.tollgate.audit;

import dev.tollgate.audit.Timelines.Kind;
import dev.tollgate.model.Exchange.Op;
import dev.tollgate.model.Lease;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Holds each reply about an ID against its one decision and its one release. */
final class ReplyCheck {
    private static final long PROMPT_US = 1_000_000;

    private final Findings findings;
    private final Timelines timelines;

    ReplyCheck(Findings findings, Timelines timelines) {
        this.findings = findings;
        this.timelines = timelines;
    }

    void check(Dossier dossier) {
        if (dossier.decisions.size() > 1) {
            findings.add(
                    Promise.DURABILITY,
                    dossier.id + " has " + dossier.decisions.size() + " decisions in the histories");
        } else if (dossier.decisions.size() == 1) {
            dossier.exchanges.forEach(seen -> check(seen, dossier.decisions.get(0), dossier));
        } else if (dossier.exchanges.stream().anyMatch(Fact.Seen::hasRecord)) {
            findings.add(Promise.DURABILITY, dossier.id + " was answered, but no history holds its decision");
        }
    }

    /** An ID that a restored cell's archive lacks. If it was decided at all, that was once, and after every archived event. */
    void checkUnarchived(Dossier dossier, String cell, long lastSeq) {
        List<Fact.Seen> answers =
                dossier.exchanges.stream().filter(Fact.Seen::hasRecord).toList();
        dossier.exchanges.forEach(this::checkByItself);
        dossier.exchanges.stream()
                .filter(seen -> seen.showsUndecided()
                        && answers.stream()
                                .anyMatch(answer ->
                                        answer.clock().equals(seen.clock()) && answer.answeredUs() < seen.sentUs()))
                .forEach(seen -> fault(Promise.DURABILITY, seen, "read as undecided after its decision was answered"));
        for (Fact.Seen seen : answers) {
            if (seen.decision() != answers.get(0).decision()) {
                fault(Promise.DURABILITY, seen, "got a second decision");
            }
            timelines.add(
                    new Timelines.Mark(seen.clock(), cell, Kind.REACHED, seen.id(), lastSeq, seen.answeredUs(), 0, 0));
        }
    }

    private void check(Fact.Seen seen, Fact.Decided decided, Dossier dossier) {
        Fact.Released release = dossier.release;
        checkByItself(seen);
        if (seen.showsUndecided()) {
            mark(seen, decided, Kind.SHOWN_UNDECIDED, decided.seq(), seen.sentUs());
        } else if (seen.hasRecord() && seen.decision() != decided.decision()) {
            fault(Promise.DURABILITY, seen, "got a decision that differs from the history's");
        } else if (seen.hasRecord()) {
            checkQuery(seen, decided);
            Fact.Grant grant = decided.grant();
            if ((grant == null) != (seen.state() == null)) {
                fault(Promise.RELEASE, seen, "got an admission without a lease, or a rejection with one");
            } else if (grant == null) {
                mark(seen, decided, Kind.REACHED, decided.seq(), seen.answeredUs());
            } else if (seen.showsHeld()) {
                checkHeld(seen, decided, grant, release);
            } else {
                checkEnded(seen, decided, dossier);
            }
        }
    }

    /** What is wrong whatever the history holds, and so even where a restore has lost it. */
    private void checkByItself(Fact.Seen seen) {
        if (seen.mayRun() && !(seen.showsHeld() && seen.remainingUs() > 0)) {
            fault(Promise.CAPACITY, seen, "said may_run, but promised no time");
        }
        if (seen.showsHeld() && seen.asksToEnd() && seen.speaksForAll()) {
            fault(Promise.RELEASE, seen, "left the lease held");
        }
        if (seen.showsEnded() && seen.op() == Op.RENEW && seen.status() == 200) {
            fault(Promise.RELEASE, seen, "succeeded although the lease had ended");
        }
    }

    /** A cancellation that came before any query answers every query. */
    private void checkQuery(Fact.Seen seen, Fact.Decided decided) {
        boolean same = decided.query() == Fact.ABSENT
                || decided.query() == seen.query()
                || decided.queryWithoutHolder() == seen.query()
                || (seen.status() == 200 && decided.queryWithoutTenant().contains(seen.query()));
        if (seen.op() == Op.SUBMIT && same != (seen.status() == 200)) {
            fault(Promise.DURABILITY, seen, same ? "was refused its own decision" : "got another query's decision");
        }
    }

    private void checkHeld(Fact.Seen seen, Fact.Decided decided, Fact.Grant grant, Fact.@Nullable Released release) {
        if (seen.remainingUs() > grant.leaseS() * 1e6) {
            fault(Promise.RELEASE, seen, "was promised more than lease_s");
        }
        if (grant.maxRunS() != null && seen.remainingUs() > grant.maxRunS() * 1e6) {
            fault(Promise.RELEASE, seen, "was promised more than max_run_s");
        }
        boolean prompt = seen.answeredUs() - seen.sentUs() < PROMPT_US;
        mark(seen, decided, prompt ? Kind.REACHED_PROMPTLY : Kind.REACHED, decided.seq(), seen.answeredUs());
        if (release != null) {
            mark(seen, decided, Kind.SHOWN_HELD, release.seq(), seen.sentUs());
            if (release.cause() == Lease.State.EXPIRED) {
                mark(seen, decided, Kind.PROMISED, release.seq(), seen.promisedUntilUs());
            }
        }
    }

    private void checkEnded(Fact.Seen seen, Fact.Decided decided, Dossier dossier) {
        Fact.Released release = dossier.release;
        if (release == null && dossier.restore != null) {
            return; // It may have ended after the last upload.
        }
        if (release == null || release.cause() != seen.state()) {
            fault(Promise.RELEASE, seen, "showed an ending that the history does not hold");
            return;
        }
        mark(seen, decided, Kind.REACHED, release.seq(), seen.answeredUs());
    }

    private void mark(Fact.Seen seen, Fact.Decided decided, Kind kind, long seq, long atUs) {
        timelines.add(new Timelines.Mark(seen.clock(), decided.cell(), kind, seen.id(), seq, atUs, 0, 0));
    }

    private void fault(Promise promise, Fact.Seen seen, String what) {
        findings.add(promise, "a " + seen.op().name().toLowerCase(Locale.ROOT) + " of " + seen.id() + " " + what);
    }
}
