package dev.tollgate.testbed.execution;

import dev.tollgate.model.Actual;
import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.TraceLine;
import dev.tollgate.spare.Progress;
import dev.tollgate.testbed.load.Deadlines;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.worker.Note;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One query on the workers. Only the driver's loop calls it, but any thread may cancel {@link #outcome}. */
final class Run {
    /** A deadline is passed on once it has moved by this part of what is left of it. */
    private static final int WORTH_TELLING = 10;

    /** A broken stream is often reported before the failure that broke it. */
    private static final long AWAIT_CAUSE_MS = 500;

    final String key = UUID.randomUUID().toString();
    final CompletableFuture<Optional<Actual>> outcome = new CompletableFuture<>();
    private final long startMs = Monotonic.millis();
    private final TraceLine line;
    private final Placement placement;
    private final Grant grant;
    private final WorkAssignment assignment;
    private final Receipts receipts;
    private final Scorecard scorecard;
    private final Map<WorkerConnection, Integer> notesHeard = new HashMap<>();
    private final Progress progress;
    private long deadlineMs;
    private int handsDone;
    private boolean ended;
    private @Nullable String symptom;
    private long symptomAtMs;

    Run(TraceLine line, Grant grant, WorkAssignment assignment, Scorecard scorecard) {
        this.line = line;
        this.grant = grant;
        placement = grant.placement();
        this.assignment = assignment;
        this.scorecard = scorecard;
        progress = new Progress(placement, 0, 0);
        receipts = new Receipts(assignment.streams());
    }

    /**
     * The running time on an idle estate. A query keeps to its planned rates there too, so one that crosses a link
     * takes at least as long as its data flows.
     */
    private double idleS() {
        boolean crosses = placement.needs(line.query()).kbps().values().stream().anyMatch(kbps -> kbps > 0);
        return crosses ? Math.max(line.runsS(), assignment.streamingS()) : line.runsS();
    }

    void start() {
        try {
            placement.parts().forEach(assignment::deal);
        } catch (NoSuchElementException noWorker) {
            fail(String.valueOf(noWorker.getMessage()));
            return;
        }
        // Workers have no feature level. An old one would run at full speed on cores that are not reserved.
        if (placement.floor() < 1 && !assignment.hands().stream().allMatch(WorkerConnection::keepsPace)) {
            fail("a worker of release 0.5.0 cannot slow a query down; upgrade the workers");
            return;
        }
        deadlineMs = leaseEndMs();
        assignment.forEachJob(
                key,
                (worker, job) ->
                        worker.connection.send(new Note.Start(job, worker.onItsClock(deadlineMs), worker.mayRejoin())));
    }

    /** The worker is back on a new connection, and any note on the old one may have been lost. */
    void rejoin(WorkerConnection back) {
        assignment.forEachJob(key, (worker, job) -> {
            if (worker.equals(back) && !ended) {
                worker.connection.send(
                        new Note.Rejoin(job, worker.onItsClock(deadlineMs), notesHeard.getOrDefault(worker, 0)));
                if (placement.floor() < 1) {
                    worker.connection.send(new Note.Pace(key, progress.speed()));
                }
            }
        });
    }

    void pace(double speed) {
        if (!ended && speed != progress.speed()) {
            progress.setSpeed(speed, elapsedS());
            assignment.hands().forEach(worker -> worker.connection.send(new Note.Pace(key, speed)));
        }
    }

    /** Notices a lost worker, and passes a renewal on. */
    void watch() {
        long renewedMs = leaseEndMs();
        if (lostAWorker()) {
            fail("a worker was lost");
        } else if (symptom != null && Monotonic.millis() - symptomAtMs > AWAIT_CAUSE_MS) {
            fail(symptom);
        } else if (!ended && renewedMs - deadlineMs > Math.max(1, (deadlineMs - Monotonic.millis()) / WORTH_TELLING)) {
            deadlineMs = renewedMs;
            assignment
                    .hands()
                    .forEach(worker -> worker.connection.send(new Note.Extend(key, worker.onItsClock(renewedMs))));
        }
    }

    /** A note on a connection that has been replaced comes again on its successor. */
    void hear(Note.Progress news, Connection<Note> from) {
        for (WorkerConnection worker : assignment.hands()) {
            if (worker.connection.equals(from)) {
                notesHeard.merge(worker, 1, Integer::sum);
                judge(news);
            }
        }
    }

    private void judge(Note.Progress news) {
        Receipts.Fault fault = null;
        if (news instanceof Note.Sent sent) {
            fault = receipts.note(sent);
        } else if (news instanceof Note.Arrived arrived) {
            fault = receipts.note(arrived);
        } else if (news instanceof Note.Failed failed) {
            report(failed.why(), failed.why().equals(Note.Failed.BROKEN));
        } else {
            handsDone++;
        }
        if (fault != null) {
            scorecard.fault(fault);
            report(fault.text, fault == Receipts.Fault.SHORT);
        } else if (handsDone == assignment.hands().size() && receipts.complete() && end(true)) {
            scorecard.finished(elapsedS(), idleS(), isOverdue());
            outcome.complete(Optional.of(actual()));
        }
    }

    /** The lease is lost, or the load is ending. */
    void stop() {
        String loss = grant.loss().get();
        if (loss != null) {
            fail(loss);
        } else if (end(false)) {
            scorecard.stopped(elapsedS(), idleS(), isOverdue());
            outcome.cancel(false);
        }
    }

    private void report(String why, boolean isSymptom) {
        if (!isSymptom) {
            fail(why);
        } else if (symptom == null) {
            symptom = why;
            symptomAtMs = Monotonic.millis();
        }
    }

    /** A dead worker's streams break long before it has had its time to rejoin. */
    private void fail(String why) {
        boolean anyAway = assignment.hands().stream().anyMatch(worker -> worker.connection.closed());
        String cause = anyAway ? "a worker was lost" : why;
        if (end(false)) {
            scorecard.failed(cause);
            outcome.completeExceptionally(new IOException(cause));
        }
    }

    /** True the first time only. */
    private boolean end(boolean whole) {
        if (ended) {
            return false;
        }
        ended = true;
        assignment.hands().forEach(worker -> worker.stop(key));
        assignment.release();
        double streamingS = assignment.streamingS();
        scorecard.moved(
                placement.needs(line.query()),
                whole ? streamingS : Math.min(streamingS, progress.doneS(elapsedS())),
                receipts);
        return true;
    }

    private boolean isOverdue() {
        Placement.Deadline deadline = placement.deadline();
        return deadline == null
                ? elapsedS() > 1.1 * idleS() + 1
                : grant.waitedS() + elapsedS() > Deadlines.allowedS(line, deadline.finishWithinS());
    }

    private boolean lostAWorker() {
        return assignment.hands().stream().anyMatch(WorkerConnection::isLost);
    }

    private long leaseEndMs() {
        return Monotonic.millis() + grant.lease().get().toMillis();
    }

    private double elapsedS() {
        return (Monotonic.millis() - startMs) / 1e3;
    }

    private Actual actual() {
        var inputs = line.query().inputs();
        return new Actual(
                assignment.gbMoved(inputs.stream().mapToDouble(Input::gb).sum()),
                inputs.stream().mapToDouble(Input::cores).sum() * line.runsS());
    }
}
