package dev.tollgate.spare;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A preemptible query that cannot slow, so it has all that it needs or nothing. Until it runs, it competes for spare like
 * any share. A stop throws its work away, so once it runs it yields only to reservations.
 *
 * <pre>
 * WAITING -- its turn comes, and it fits --> GRANTED -- all its sites have granted it --> RUNNING
 *    ^------------------- it is stopped, or its node gives it up ---------------------------+
 * </pre>
 */
public final class RigidJob<Q> {
    private enum State {
        WAITING,
        GRANTED,
        RUNNING
    }

    private record Part<Q>(String resource, RigidJobs<Q> jobs, Spare<Q>.Share share, long need) {}

    /** The sums of the shares carry rounding errors. */
    private static final double FULL_SPEED = 1 - 1e-9;

    private final Q query;
    private final double value;
    private final List<Part<Q>> parts = new ArrayList<>();
    private State state = State.WAITING;
    /** Claims that say it runs may still be on their way, and must not undo the choice of what to stop. */
    private boolean preempted;

    public RigidJob(Q query, double value) {
        this.query = query;
        this.value = value;
    }

    /** Adds one of its sites or links, which it has joined with a floor of 0. Call it before anything else. */
    public void add(String resource, Spare<Q> spare, Spare<Q>.Share share, long need) {
        parts.add(new Part<>(resource, spare.rigid(), share, need));
    }

    public Q query() {
        return query;
    }

    public boolean isRunning() {
        return state == State.RUNNING;
    }

    /** Its holder may have been told to start, so only the node that tells it can give the grant up. */
    public boolean isGranted() {
        return state == State.GRANTED;
    }

    /** A resource at which it is not its turn to start, or null if there is none. */
    public @Nullable String waitsFor() {
        return firstThat(part -> part.share.offer() < FULL_SPEED);
    }

    /** Takes its turn. Returns null if it is granted, or else a resource that is still granted to another. */
    public @Nullable String grant() {
        moveTo(State.WAITING);
        String full = firstThat(part -> !part.jobs.canGrant(part.need));
        moveTo(full == null ? State.GRANTED : State.WAITING);
        parts.forEach(part -> part.share.use(1));
        return full;
    }

    /** Returns null if it runs, or else a resource that has no room for it. It stops no other that runs. */
    public @Nullable String run() {
        String full = isRunning()
                ? null
                : firstThat(part -> !(preempted ? part.jobs.canGrant(part.need) : part.jobs.canRun(part.need)));
        boolean overtakes = full == null && state == State.WAITING;
        moveTo(full == null ? State.RUNNING : State.WAITING);
        if (overtakes) {
            parts.forEach(part -> part.jobs.withdrawGrants());
        }
        parts.forEach(part -> part.share.use(0));
        return full;
    }

    /** Gives up all that it has. */
    public void stop() {
        moveTo(State.WAITING);
        parts.forEach(part -> part.share.use(0));
    }

    void preempt() {
        preempted = true;
        stop();
    }

    String tenant() {
        return parts.get(0).share.tenantName();
    }

    double value() {
        return value;
    }

    private void moveTo(State next) {
        if (next != state) {
            parts.forEach(part -> part.jobs.remove(this));
            if (isRunning() || next == State.RUNNING) {
                parts.forEach(part -> part.share.addRunningRigid(isRunning() ? -part.need : part.need));
            }
            state = next;
            if (next != State.WAITING) {
                parts.forEach(part -> part.jobs.add(this, part.need));
            }
        }
    }

    private @Nullable String firstThat(Predicate<Part<Q>> test) {
        return parts.stream().filter(test).map(Part::resource).findFirst().orElse(null);
    }
}
