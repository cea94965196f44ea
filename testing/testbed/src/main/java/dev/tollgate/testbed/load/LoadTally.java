package dev.tollgate.testbed.load;

import dev.tollgate.audit.AuditReport;
import dev.tollgate.client.ClientClock;
import dev.tollgate.client.TollgateException;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import org.HdrHistogram.Histogram;

/** The figures of a load, as they come in from all its clients. */
final class LoadTally {
    private static final int MOST_KINDS_OF_ERROR = 10;

    final Deadlines deadlines;
    private final LoadOptions options;
    private final Histogram waitsUs = new Histogram(3);
    private final Histogram waitsFromSendUs = new Histogram(3);
    private final Histogram lateUs = new Histogram(3);
    private final Histogram recentWaitsUs = new Histogram(3);
    private final Map<String, Long> reasons = new TreeMap<>();
    private final Map<String, Long> errors = new TreeMap<>();
    private final Histogram busyUs = new Histogram(3);
    private final Pulse pulse = new Pulse();
    private final UnreachableSample unreachable = new UnreachableSample();
    private final Kinds kinds = new Kinds();
    private final MessageSample messages = new MessageSample();
    private final long startUs = ClientClock.micros();
    private long lastDecisionUs;
    private long senderLagUs;
    private long sent;
    private long admitted;
    private long rejected;
    private long failed;
    private long leasesLost;
    private long busy;
    private long timedSkipped;
    private long timedDecisions;
    private long timedAdmitted;
    private long decidedInTime;
    private double valueSent;
    private double valueAdmitted;
    private double usd;

    LoadTally(LoadOptions options, Deadlines deadlines) {
        this.deadlines = deadlines;
        this.options = options;
    }

    long startUs() {
        return startUs;
    }

    /** Returns the time. */
    synchronized long sent(Query query, long dueUs) {
        long nowUs = ClientClock.micros();
        sent++;
        valueSent += query.value();
        kinds.sent(query);
        senderLagUs = Math.max(senderLagUs, nowUs - dueUs);
        if (timed(dueUs)) {
            lateUs.recordValue(nowUs - dueUs);
        }
        return nowUs;
    }

    synchronized void decided(Query query, Decision decision, long dueUs, long sentUs, int live) {
        lastDecisionUs = waited(dueUs, sentUs);
        kinds.decided(query, decision, lastDecisionUs - dueUs, timed(dueUs));
        pulse.decided(lastDecisionUs - startUs, lastDecisionUs - dueUs, live);
        decidedInTime += timed(lastDecisionUs) && lastDecisionUs - startUs < options.seconds * 1e6 ? 1 : 0;
        timedDecisions += timed(dueUs) ? 1 : 0;
        if (decision instanceof Decision.Admission admission) {
            admitted++;
            timedAdmitted += timed(dueUs) ? 1 : 0;
            valueAdmitted += query.value();
            usd += admission.placement().usd();
        } else if (decision instanceof Decision.Rejection rejection) {
            rejected++;
            reasons.merge(rejection.reason(), 1L, Long::sum);
            messages.add(rejection.reason(), lastDecisionUs - startUs, rejection.message());
            if (rejection.reason().equals(Reasons.UNREACHABLE)) {
                unreachable.add(lastDecisionUs - startUs, lastDecisionUs - dueUs, rejection.message());
            }
        }
    }

    synchronized void skipped(long dueUs) {
        timedSkipped += timed(dueUs) ? 1 : 0;
    }

    synchronized void undecided(Throwable fault, long dueUs, long sentUs) {
        if (fault.getCause() instanceof TollgateException refusal && refusal.status() == 429) {
            busy++;
            sample("busy", String.valueOf(refusal.getMessage()));
            busyUs.recordValueWithCount(ClientClock.micros() - dueUs, timed(dueUs) ? 1 : 0);
            return;
        }
        failed++;
        waited(dueUs, sentUs);
        error(fault);
    }

    synchronized void error(Throwable fault) {
        Throwable cause = fault instanceof CompletionException && fault.getCause() != null ? fault.getCause() : fault;
        String message = String.valueOf(cause.getMessage());
        sample("error", message);
        errors.merge(
                errors.size() < MOST_KINDS_OF_ERROR || errors.containsKey(message) ? message : "(others)",
                1L,
                Long::sum);
    }

    synchronized void lostLease(String why) {
        leasesLost++;
        sample("lost", why);
    }

    /** The query was preempted, or gave up. */
    synchronized void stopped(String why) {
        sample("stopped", why);
    }

    synchronized void ended(Query query, Deadlines.Ending how) {
        kinds.ended(query, how);
    }

    /** The waits are those since the last line. */
    synchronized String progress(int running) {
        String line =
                "%4.0f s: %,d sent, %,d admitted, %,d rejected, %,d waiting, %,d running; wait p50 %.0f ms, p99 %.0f ms"
                        .formatted(
                                (ClientClock.micros() - startUs) / 1e6,
                                sent,
                                admitted,
                                rejected,
                                sent - admitted - rejected - failed - busy,
                                running,
                                millis(recentWaitsUs, 50),
                                millis(recentWaitsUs, 99));
        recentWaitsUs.reset();
        return line;
    }

    synchronized LoadReport report(AuditReport audit, FreshIds ids) {
        ExecutionReport figures = options.runner.figures();
        return new LoadReport(
                sent,
                admitted,
                rejected,
                failed,
                audit.violations(),
                waits(waitsUs),
                waits(waitsFromSendUs),
                waits(lateUs),
                new TreeMap<>(reasons),
                kinds.report(),
                messages.entries(),
                valueSent,
                valueAdmitted,
                usd,
                (admitted + rejected) * 1e6 / Math.max(1, lastDecisionUs - startUs),
                senderLagUs / 1e3,
                leasesLost,
                new TreeMap<>(errors),
                ids.tag(),
                ids.tagged(),
                figures == null ? null : figures.bytesMoved(),
                figures == null ? null : figures.onTimePercent(),
                figures,
                deadlines.report(),
                new LoadReport.Timed(
                        timedDecisions,
                        timedAdmitted,
                        decidedInTime / (options.seconds - options.warmUpS),
                        timedSkipped,
                        busyUs.getTotalCount(),
                        waits(busyUs)),
                pulse.seconds(),
                unreachable.entries(),
                audit);
    }

    private void sample(String reason, String message) {
        messages.add(reason, ClientClock.micros() - startUs, message);
    }

    private long waited(long dueUs, long sentUs) {
        long nowUs = ClientClock.micros();
        recentWaitsUs.recordValue(nowUs - dueUs);
        if (timed(dueUs)) {
            waitsUs.recordValue(nowUs - dueUs);
            waitsFromSendUs.recordValue(nowUs - sentUs);
        }
        return nowUs;
    }

    private boolean timed(long atUs) {
        return atUs - startUs >= options.warmUpS * 1e6;
    }

    static LoadReport.Waits waits(Histogram micros) {
        return new LoadReport.Waits(
                millis(micros, 50), millis(micros, 90), millis(micros, 99), millis(micros, 99.9), millis(micros, 100));
    }

    private static double millis(Histogram micros, double percentile) {
        return micros.getValueAtPercentile(percentile) / 1e3;
    }
}
