package dev.tollgate.kubernetes;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateException;
import dev.tollgate.kubernetes.Events.Reason;
import dev.tollgate.kubernetes.JobState.Admission;
import dev.tollgate.model.Decision;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Reasons;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.batch.v1.Job;
import io.fabric8.kubernetes.client.KubernetesClientException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes one Job through its attempts. Each arrow is one write to the Job, which fails unless it builds on the latest version.
 *
 * <pre>
 *                  admitted: resume                  lease lost or running out: suspend
 *     WAITING ---------------------------> RUNNING ------------------------------------> STOPPING
 *      ^ | ^                                  | finished or deleted                         |
 *      | | +----------------------------------+---------------------------------------------+
 *      +-+ rejected or edited                        no pod is left, and the query is released: next attempt
 * </pre>
 *
 * Three rules keep it right if a copy is killed between any two steps, or two lead at once. testing/spin/jobs checks them.
 *
 * <ol>
 *   <li>A query is ended only once the Job shows that no further pod can start under it, and a read after that finds none.
 *   <li>A pod starts only if the Job was still RUNNING when read after that pod was seen. So the read of rule 1 finds it.
 *   <li>A pod starts only once the Job has a deadline, by which Kubernetes stops it within the lease with no help.
 * </ol>
 *
 * A work queue is not suspended at once, since Kubernetes could then call it complete. See {@link #suspendOrFail}.
 */
final class JobKeeper {
    private static final Duration SOON = Duration.ofSeconds(1);
    private static final Duration AFTER_REJECTION = Duration.ofSeconds(5);
    private static final Duration AFTER_FAULT = Duration.ofSeconds(60);
    private static final Duration AFTER_REFUSAL = Duration.ofMinutes(10);

    /** A cell counts no time while it is down, so a lease outlasts an outage of any length. */
    private static final Duration UNTIL_ANSWERED = Duration.ofDays(365);

    /** An activeDeadlineSeconds that has passed, by which Kubernetes fails the Job. */
    private static final long AT_ONCE_S = 1;

    private static final String LATE = "Its lease could not be renewed in time.";
    private static final String TOO_SHORT = "Its lease is too short for its pods to stop in. See max_run_s.";

    /** A renewal gains far more. Less is rounding, or another leader's renewal. */
    private static final int LEAST_GAIN_S = 3;

    /** For metrics, and for how often a Job is looked at. */
    enum Phase {
        WAITING,
        REFUSED,
        INVALID,
        RUNNING,
        STOPPING,
        DONE
    }

    /** The time between an attempt that has failed and the next. It ends early if what that depended on changes. */
    private record Pause(Phase phase, Instant until, List<Object> premises) {}

    final KnownJob known;
    private final Surroundings around;
    private final Runnable wake;
    private final Events.Teller teller;
    private volatile Phase phase = Phase.WAITING;
    private volatile Instant due = Instant.MIN;
    private volatile @Nullable Claim claim;

    private JobState state;
    private @Nullable Pause pause;
    private @Nullable CompletableFuture<?> release;
    private Instant nextTry = Instant.MIN;

    /** The latest deadline that the lease allowed when the Job's was last written. The timetable's may be earlier. */
    private long allowedS;

    /** The deadline for which this copy last took the lease over anew. */
    private long doubtedForS;

    JobKeeper(Surroundings around, Job job, Runnable wake) {
        this.around = around;
        this.wake = wake;
        known = new KnownJob(around.api(), job);
        state = JobState.of(job);
        teller = around.events().teller(known::get);
    }

    Phase phase() {
        return phase;
    }

    /** Whether it is to be stepped though nothing has happened. */
    boolean isDue(Instant now) {
        return !due.isAfter(now);
    }

    /** Whether room is held for it, so that a delay wastes that or outlasts its lease. */
    boolean isUrgent() {
        Claim held = claim;
        Reservation decided = held == null ? null : held.reservation();
        return known.get().hasFinalizer(Names.FINALIZER) || (decided != null && decided.mayRun());
    }

    boolean canBeForgotten() {
        return phase == Phase.DONE && !known.isWatched();
    }

    /** Its query, while that has no decision. */
    @Nullable
    Claim undecided() {
        Claim asked = claim;
        return phase == Phase.WAITING && asked != null && asked.reservation() == null && asked.failure() == null
                ? asked
                : null;
    }

    Events.Teller teller() {
        return teller;
    }

    /** Does what the Job needs now. It may be called at any time, and again after a failure. */
    synchronized void step() {
        try {
            due = now().plus(SOON);
            Claim held = claim;
            Admission admission = state.admission();
            if (held != null && admission != null && release == null) {
                // A takeover that has failed is repeated even while the API server is away.
                keep(admission);
            }
            advance(known.current());
        } catch (RuntimeException fault) {
            known.doubt();
            due = now().plus(SOON);
            if (!ApiServer.isOutdated(fault)) {
                throw fault;
            }
            wake.run();
        }
    }

    private void advance(Job job) {
        JobState written = JobState.of(job);
        if (written.isBehind(state) && !known.isGone()) {
            // Versions only grow, so somebody has edited the annotation.
            Admission held = state.admission();
            save(job, held == null ? state : state.with(stopped(job, held, "Its " + Names.STATE + " was edited.")));
            return;
        }
        state = written.isBehind(state) ? state : written;
        Admission admission = state.admission();
        dropClaimIfPassed(job, admission);
        noteDeadline(job, admission);
        if (admission == null) {
            queue(job);
        } else if (admission.stopping() != null || known.isGone() || Jobs.isOver(job)) {
            phase = Phase.STOPPING;
            drain(job, admission);
        } else {
            phase = Phase.RUNNING;
            run(job, admission);
        }
    }

    private void noteDeadline(Job job, @Nullable Admission admission) {
        Instant since = Jobs.runningSince(job);
        if (admission != null && admission.deadlineS() != null && since != null) {
            around.timetable().note(state.uid(), admission.pods(), since.getEpochSecond() + admission.deadlineS());
        } else {
            around.timetable().remove(state.uid());
        }
    }

    private void dropClaimIfPassed(Job job, @Nullable Admission admission) {
        Claim held = claim;
        if (held != null
                && (held.attempt < state.attempt()
                        || (admission != null && !admission.id().equals(held.id())))) {
            dropClaim(job, held);
        }
    }

    private void dropClaim(Job job, Claim held) {
        if (release == null) {
            // While the token is refused, each waiting Job is turned away every minute. Retries would pile up.
            var unused = held.end(false, held.wasTurnedAway() ? Duration.ZERO : leaseOf(job));
        }
        claim = null;
        release = null;
    }

    private void queue(Job job) {
        Claim held = claim;
        due = now().plus(AFTER_REFUSAL);
        if (known.isGone() || Jobs.isOver(job)) {
            leave(job, held);
        } else if (!Jobs.isManaged(job)) {
            // With its label back, it could be admitted under the same ID.
            if (held != null) {
                nextAttempt(job);
            } else {
                phase = Phase.DONE;
            }
        } else if (around.topology().isKnown()) {
            ask(job, held);
        } else {
            teller.tell(Reason.WAITING, around.topology().whyUnknown());
            due = now().plus(AFTER_REJECTION);
        }
    }

    private void leave(Job job, @Nullable Claim held) {
        if (held != null) {
            dropClaim(job, held);
        }
        if (!known.isGone() && job.hasFinalizer(Names.FINALIZER)) {
            save(job, state);
        }
        phase = Phase.DONE;
        due = Instant.MAX;
    }

    private void ask(Job job, @Nullable Claim held) {
        JobQuery wanted = null;
        try {
            wanted =
                    JobQuery.of(job, state, around.settings(), around.topology().countsMemory());
        } catch (InvalidInputException fault) {
            phase = Phase.INVALID;
            teller.tell(Reason.INVALID, String.valueOf(fault.getMessage()));
        }
        if (held != null && (wanted == null || !wanted.equals(held.asked))) {
            nextAttempt(job);
        } else if (held != null && wanted != null) {
            hear(job, held, wanted);
        } else if (pause != null
                && now().isBefore(pause.until())
                && pause.premises().equals(premises(job))) {
            phase = pause.phase();
            due = pause.until();
        } else if (wanted != null && timing(job).isTooShort(requireNonNullElse(maxRunS(job), Double.MAX_VALUE))) {
            // An admission is billed, even if no pod starts.
            phase = Phase.REFUSED;
            teller.tell(Reason.REFUSED, TOO_SHORT);
        } else if (wanted != null) {
            phase = Phase.WAITING;
            claim = Claim.ask(around.tollgate(), state.attempt(), wanted, wake);
        }
    }

    private void hear(Job job, Claim held, JobQuery asked) {
        Reservation decided = held.reservation();
        Throwable failure = held.failure();
        if (failure instanceof TollgateException refused && refused.status() == 400) {
            fail(job, Reason.INVALID, "Tollgate refused its query. " + refused.getMessage(), AFTER_REFUSAL);
        } else if (failure instanceof InvalidInputException) {
            String site = asked.homeSite();
            fail(job, Reason.INVALID, Names.PREFIX + "inputs: '" + site + "' is not a site's name.", AFTER_REFUSAL);
        } else if (failure != null) {
            fail(job, Reason.WAITING, Faults.explain(failure, "Its query failed."), AFTER_FAULT);
        } else if (decided == null) {
            if (held.hasLostItsHome()) {
                nextAttempt(job);
            }
        } else if (decided.record().decision() instanceof Decision.Rejection no) {
            boolean passes = no.retryable() || no.reason().equals(Reasons.CANCELLED);
            String why = no.reason() + ": " + no.message();
            fail(job, passes ? Reason.WAITING : Reason.REFUSED, why, passes ? AFTER_REJECTION : AFTER_REFUSAL);
        } else if (!decided.mayRun() || asked.isOverdue(state, Jobs.ageS(job, now()))) {
            nextAttempt(job);
        } else if (cannotStart(job, maxRunS(job), decided)) {
            fail(job, Reason.REFUSED, TOO_SHORT, AFTER_FAULT);
        } else {
            resume(job, held, decided, asked);
        }
    }

    private void fail(Job job, Reason reason, String why, Duration time) {
        teller.tell(reason, why);
        phase = reason == Reason.WAITING ? Phase.WAITING : reason == Reason.REFUSED ? Phase.REFUSED : Phase.INVALID;
        pause = new Pause(phase, now().plus(time), premises(job));
        nextAttempt(job);
    }

    private List<Object> premises(Job job) {
        Map<String, String> annotations = new HashMap<>(job.getMetadata().getAnnotations());
        annotations.remove(Names.STATE);
        return List.of(
                annotations,
                job.getMetadata().getGeneration(),
                around.topology().version());
    }

    private void resume(Job job, Claim held, Reservation admitted, JobQuery asked) {
        String site = admitted.placement().parts().get(0).site();
        Admission admission = new Admission(
                admitted.id(),
                site,
                asked.pods(),
                asked.pod(),
                admitted.placement().rigid(),
                around.settings().outageS(),
                timing(job).deletionS(),
                maxRunS(job),
                job.getSpec().getActiveDeadlineSeconds(),
                null,
                null);
        allowedS = 0;
        doubtedForS = 0;
        try {
            save(job, state.with(admission));
        } catch (KubernetesClientException fault) {
            if (!ApiServer.isRefusal(fault)) {
                throw fault;
            }
            // The next write may be refused too, and the lease must then be left to expire.
            held.abandon();
            fail(job, Reason.REFUSED, "Kubernetes refused to resume it. " + fault.getMessage(), AFTER_FAULT);
            return;
        }
        teller.tell(Reason.ADMITTED, "It runs at " + site + ", as the query " + admitted.id() + ".");
    }

    private void run(Job job, Admission admission) {
        List<Pod> pods = around.watchedPods().apply(job);
        Claim held = keep(admission);
        Reservation lease = held.reservation();
        Instant since = Jobs.runningSince(job);
        double ranS = since == null ? 0 : Duration.between(since, now()).toMillis() / 1e3;
        boolean nearsLimit = timing(job).nearsLimit(admission.maxRunS(), ranS);
        Long deadlineS = Objects.equals(admission.deadlineS(), job.getSpec().getActiveDeadlineSeconds())
                ? admission.deadlineS()
                : null;
        long ownS = requireNonNullElse(admission.ownDeadlineS(), Long.MAX_VALUE);
        String why = whyToStop(job, admission, held, nearsLimit);
        if (nearsLimit && deadlineS != null && ranS > deadlineS + 1 && !Jobs.isSuspended(job)) {
            // Kubernetes is failing it, but may be slow to delete its pods.
            deletePods(job, admission, pods);
        } else if (why != null
                && lease != null
                && deadlineS != null
                && anotherHasRenewed(job, lease, deadlineS, ranS)) {
            doubtedForS = deadlineS;
            held.abandon();
            claim = null;
            keep(admission);
        } else if (why != null) {
            stop(job, state, admission, why);
        } else if (since != null && !held.isFresh()) {
            long safeS = lease == null ? 0 : Math.min(ownS, timing(job).deadlineS(ranS, remainingS(lease)));
            long leastGainS = safeS == ownS ? 1 : LEAST_GAIN_S;
            if (lease != null && (deadlineS == null || safeS - Math.max(deadlineS, allowedS) >= leastGainS)) {
                long bookedS = safeS == ownS ? ownS : book(job, admission, since, ranS, safeS);
                save(job, state.with(admission.withDeadlineS(bookedS)));
                allowedS = safeS;
            } else if (deadlineS != null
                    && safeS - deadlineS >= leastGainS
                    && deadlineS - ranS <= timing(job).lastCallS()) {
                save(job, state.with(admission.withDeadlineS(safeS)));
            } else if (deadlineS != null
                    && deadlineS != ownS
                    && !nearsLimit
                    && safeS - deadlineS < leastGainS
                    && deadlineS - ranS <= timing(job).noticeS()) {
                stop(job, state, admission, LATE);
            } else if (lease != null && !timing(job).isTooShort(remainingS(lease))) {
                startPods(job, admission, lease, pods);
            }
        }
        new JobPods(around, job, admission).limitGrace(pods, hasLostItsCores(admission));
    }

    /** This copy may have been paused or cut off. A deadline beyond its own promise shows that another has kept the lease. */
    private boolean anotherHasRenewed(Job job, Reservation lease, long deadlineS, double ranS) {
        return lease.record().held()
                && !lease.preempted()
                && deadlineS != doubtedForS
                && deadlineS - timing(job).deadlineS(ranS, remainingS(lease)) >= LEAST_GAIN_S;
    }

    private long book(Job job, Admission admission, Instant since, double ranS, long safeS) {
        long latestS = since.getEpochSecond() + safeS;
        long earliestS = latestS - timing(job).mostEarlyS(safeS - ranS);
        return around.timetable().book(state.uid(), admission.pods(), earliestS, latestS) - since.getEpochSecond();
    }

    private @Nullable String whyToStop(Job job, Admission admission, Claim held, boolean nearsLimit) {
        Reservation lease = held.reservation();
        if (!Jobs.isManaged(job) || Jobs.isSuspended(job)) {
            return "It was suspended by hand, or lost its label.";
        } else if (held.isUnknown()) {
            return "Tollgate no longer has its query.";
        } else if (lease == null) {
            return null;
        } else if (!lease.mayRun()) {
            Lease last = lease.record().lease();
            return lease.lost()
                    .getNow(
                            last == null || last.state() == Lease.State.HELD
                                    ? "Its lease or its spare capacity could not be confirmed in time."
                                    : "The lease has ended: "
                                            + last.state().name().toLowerCase(Locale.ROOT) + ".");
        }
        boolean late = admission.deadlineS() == null
                ? cannotStart(job, admission.maxRunS(), lease)
                : !nearsLimit && timing(job).isRunningOut(remainingS(lease));
        return late ? LATE : null;
    }

    private boolean cannotStart(Job job, @Nullable Double maxRunS, Reservation lease) {
        Timing timing = timing(job);
        return timing.nearsLimit(maxRunS, 0)
                ? timing.isTooShort(remainingS(lease))
                : timing.isRunningOut(remainingS(lease));
    }

    private @Nullable Double maxRunS(Job job) {
        return around.topology().maxRunS(job.getMetadata().getNamespace());
    }

    private void startPods(Job job, Admission admission, Reservation lease, List<Pod> watched) {
        JobPods pods = new JobPods(around, job, admission);
        List<Pod> ready = pods.readyToStart(watched);
        PodSize largest = JobPods.largest(ready);
        if (!admission.pod().covers(largest)) {
            stop(job, state.withLeastPod(largest), admission, "Its pods are larger than its template.");
        } else if (!ready.isEmpty()) {
            if (isStillSo() && !known.isGone() && !Jobs.isOver(known.get())) {
                pods.start(ready, lease, wake);
            } else {
                wake.run();
            }
        }
    }

    /** Reads the Job again. The pods that were seen before are then known to be this attempt's. */
    private boolean isStillSo() {
        return JobState.of(known.read()).equals(state) || known.isGone();
    }

    private void stop(Job job, JobState from, Admission admission, String why) {
        if (!around.isReplaced().getAsBoolean()) {
            Admission stopped = stopped(job, admission, why);
            save(job, from.with(stopped));
            if (stopped.suspends()) {
                tellSuspended(why);
            }
        }
    }

    private static Admission stopped(Job job, Admission admission, String why) {
        boolean couldComplete = Jobs.isWorkQueue(job) && admission.pods() > 1 && !Jobs.isSuspended(job);
        return admission.stoppedFor(why).withDeadlineS(couldComplete ? admission.deadlineS() : null);
    }

    private void tellSuspended(@Nullable String why) {
        teller.tell(Reason.STOPPED, why + " It is queued again once its pods have gone.");
    }

    /**
     * If one pod of a work queue has succeeded, Kubernetes makes no more, and calls the Job complete once the others are
     * stopped. So it must fail instead. That is known only once no running pod's success can still be counted.
     */
    private void suspendOrFail(Job job, Admission admission) {
        List<Pod> pods = around.api().pods(job);
        Job latest = known.read();
        List<Pod> started = pods.stream()
                .filter(pod -> Jobs.isLive(pod) && !Jobs.isGated(pod.getSpec()))
                .toList();
        List<Pod> tracked = started.stream().filter(Jobs::isTracked).toList();
        boolean hasASuccess = Jobs.hasASuccess(latest)
                || pods.stream().anyMatch(pod -> Jobs.hasSucceeded(pod) && Jobs.isTracked(pod));
        if (known.isGone() || Jobs.isOver(latest) || !JobState.of(latest).equals(state)) {
            wake.run();
        } else if (hasASuccess && !started.isEmpty()) {
            save(latest, state.with(admission.withDeadlineS(AT_ONCE_S)));
            teller.tell(
                    Reason.STOPPED,
                    admission.stopping() + " It fails: it has no spec.completions and a pod has succeeded,"
                            + " so Kubernetes would not run the others again.");
        } else if (!tracked.isEmpty()) {
            around.stopper().untrack(tracked);
            wake.run();
        } else {
            save(latest, state.with(admission.withDeadlineS(null)));
            tellSuspended(admission.stopping());
        }
    }

    private void drain(Job job, Admission admission) {
        if (release == null) {
            Claim held = keep(admission);
            boolean wantsPods = !known.isGone() && !Jobs.isOver(job) && !Jobs.isSuspended(job);
            List<Pod> pods = around.watchedPods().apply(job);
            if (wantsPods && admission.suspends()) {
                save(job, state);
            } else if (wantsPods && !Objects.equals(job.getSpec().getActiveDeadlineSeconds(), AT_ONCE_S)) {
                suspendOrFail(job, admission);
            } else if (wantsPods || !pods.isEmpty()) {
                deletePods(job, admission, pods);
                new JobPods(around, job, admission).limitGrace(pods, hasLostItsCores(admission));
            } else if (around.api().livePods(job).isEmpty()) {
                release = held.end(Jobs.hasFinished(job), UNTIL_ANSWERED);
                var unused = release.thenRun(wake);
                tellIfDeadlineWasMissed(job, admission);
            }
        } else if (release.isDone() && known.isGone()) {
            state = state.next(job, now());
            wake.run();
        } else if (release.isDone()) {
            nextAttempt(job);
        }
    }

    private void deletePods(Job job, Admission admission, List<Pod> pods) {
        List<Pod> undeleted = JobPods.undeleted(pods);
        if (!undeleted.isEmpty() && isStillSo()) {
            new JobPods(around, job, admission).delete(undeleted, hasLostItsCores(admission));
        }
    }

    private boolean hasLostItsCores(Admission admission) {
        Claim held = claim;
        Reservation lease = held == null ? null : held.reservation();
        return admission.preemptible() && (admission.stopping() != null || (lease != null && !lease.mayRun()));
    }

    private void tellIfDeadlineWasMissed(Job job, Admission admission) {
        if (Jobs.hasMissedDeadline(job)
                && admission.stopping() == null
                && !Objects.equals(admission.deadlineS(), admission.ownDeadlineS())) {
            long ranS = requireNonNullElse(admission.deadlineS(), 0L);
            teller.tell(
                    Reason.STOPPED,
                    timing(job).nearsLimit(admission.maxRunS(), (double) ranS)
                            ? "Its pods had to have gone within its tenant's max_run_s."
                            : "Kubernetes stopped it, since its lease was not extended in time.");
        }
    }

    private Claim keep(Admission admission) {
        Claim held = claim;
        if (held == null || (held.failure() != null && !held.isUnknown() && mayTryAgain(SOON))) {
            held = Claim.takeOver(around.tollgate(), state.attempt(), admission.id(), wake);
            claim = held;
        }
        return held;
    }

    private boolean mayTryAgain(Duration gap) {
        if (now().isBefore(nextTry)) {
            return false;
        }
        nextTry = now().plus(gap);
        return true;
    }

    private void nextAttempt(Job job) {
        save(job, state.next(job, now()));
    }

    private void save(Job job, JobState next) {
        Job saved = around.api().save(job, next);
        state = next;
        known.saw(saved);
        wake.run();
    }

    private Timing timing(Job job) {
        Admission admission = state.admission();
        return admission == null
                ? Timing.of(job, around.settings())
                : new Timing(admission.outageS(), Jobs.graceS(job), requireNonNullElse(admission.deletionS(), 0L));
    }

    private Duration leaseOf(Job job) {
        return Duration.ofSeconds(timing(job).leaseS());
    }

    private static double remainingS(Reservation lease) {
        return lease.leaseRemaining().toMillis() / 1e3;
    }

    private Instant now() {
        return around.date().instant();
    }
}
