package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Three more replicas of a running ledger. One has decoded the whole log. Another is restored again and again from a stored
 * snapshot and stored events. Both must give what the running one gives. The third makes no answers, as a replica that does not lead.
 * Their private fields are compared too, which
 * finds a difference long before it changes an answer.
 *
 * <p>Replicas forget archived IDs in their own time. The restored one does so at once, as the running one does. The follower
 * never does, so it knows more outcomes, but its events and its state must be the same.
 */
public final class TwinLedgers {
    /** A restore costs as much as the history is long, so they become rarer by one step for so many events. */
    private static final int EVENTS_PER_STEP = 500;

    private record Twin(String kind, Ledger ledger, ForgetfulHistory history) {}

    private final int restoreEvery;
    private final UnaryOperator<Snapshot> restoring;
    private final List<Event> freshEvents = new ArrayList<>();
    private final List<Event> storedEvents = new ArrayList<>();
    private final Twin follower;
    private final Twin silent;
    private Twin restored;
    private int busyBatches;

    /**
     * @param restoreEvery counted in batches that change a lease or write an event
     * @param restoring where a bug can be planted
     */
    public TwinLedgers(Snapshot founding, int restoreEvery, UnaryOperator<Snapshot> restoring) {
        this.restoreEvery = restoreEvery;
        this.restoring = restoring;
        follower = twin("a follower", founding);
        silent = twin("a follower that makes no answers", founding);
        restored = twin("a restored replica", founding);
    }

    /** Takes each event of the running ledger. */
    public void recorded(Event event) {
        freshEvents.add(event);
        storedEvents.add(readBack(event, Event.class));
    }

    /** Takes each batch that the running ledger has applied. Says how a twin differs from it, or returns null. */
    public @Nullable String follow(Batch batch, Applied applied, Ledger running) {
        Batch decoded = readBack(batch, Batch.class);
        boolean due = !(freshEvents.isEmpty() && applied.held().isEmpty())
                && ++busyBatches >= restoreEvery * (1 + storedEvents.size() / EVENTS_PER_STEP);
        long digest = running.digest();
        long archivedSeq = applied.books().progress().archivedSeq();
        List<String> found = new ArrayList<>();
        for (Twin twin : List.of(follower, restored, silent)) {
            boolean answersAlike = !twin.equals(silent) && (archivedSeq == 0 || twin.equals(restored));
            List<Event> events = twin.history.events();
            int before = events.size();
            Applied its = null;
            if (twin.equals(silent)) {
                requireNonNull(twin.ledger.follow(decoded));
            } else {
                its = requireNonNull(twin.ledger.apply(decoded));
            }
            if (answersAlike) {
                compare(
                        twin,
                        "outcomes",
                        applied.outcomes(),
                        requireNonNull(its).outcomes(),
                        found);
            }
            compare(twin, "events", freshEvents, events.subList(before, events.size()), found);
            compare(twin, "digest", digest, twin.ledger.digest(), found);
            if (due && answersAlike) {
                compare(twin, "result", applied, its, found);
            }
            if (due) {
                compare(twin, "ledger", running, twin.ledger, found);
            }
        }
        freshEvents.clear();
        if (due) {
            busyBatches = 0;
            restored = twin(restored.kind, restoring.apply(readBack(running.snapshot(), Snapshot.class)));
            compare(restored, "ledger", running, restored.ledger, found);
            compare(restored, "digest", digest, restored.ledger.digest(), found);
        }
        restored.history.leaveToArchive(archivedSeq);
        return found.isEmpty() ? null : found.get(0);
    }

    private static void compare(Twin twin, String what, Object expected, @Nullable Object its, List<String> found) {
        String difference = expected.equals(its) ? null : Differences.between(expected, its);
        if (difference != null) {
            found.add("at " + twin.kind + ", " + what + difference);
        }
    }

    private Twin twin(String kind, Snapshot snapshot) {
        ForgetfulHistory history = new ForgetfulHistory();
        storedEvents.forEach(history::append);
        return new Twin(kind, new Ledger(snapshot, history), history);
    }

    private static <T> T readBack(T value, Class<T> type) {
        return Binary.decode(Binary.encode(value), type);
    }
}
