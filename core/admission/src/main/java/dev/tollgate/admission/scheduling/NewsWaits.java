package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Peers;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Decision;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Refusals that are held only until the owner of what blocks them has sent figures from after their queries arrived. */
final class NewsWaits {
    private final ResourceStates states;
    private final Peers peers;
    private final Timeline time;
    private final Consumer<Attempt> wake;

    /** By owner, the oldest first. */
    private final Map<Integer, NavigableSet<Attempt>> waiting = new HashMap<>();

    NewsWaits(LeaderContext context, Consumer<Attempt> wake) {
        states = context.states();
        peers = context.peers();
        time = context.time();
        this.wake = wake;
    }

    /** Whether the figures of the resource show every release that any cell had made when the query arrived. */
    static boolean isKnown(ResourceState resource, Attempt attempt, Peers peers) {
        long knownSince = peers.useKnownSince(resource.resource().owner());
        return knownSince >= attempt.arrivedAt && knownSince != Timeline.NEVER && resource.stranded() == 0;
    }

    /** The query is woken when news comes of the first blocker that lacks it. Its own timer covers news that never does. */
    void add(Attempt attempt, Decision.Rejection refusal) {
        for (Decision.Blocker blocker : refusal.blockedBy()) {
            ResourceState resource = states.named(blocker.resource());
            int owner = resource.resource().owner();
            if (resource.usedByOthers() > 0 && peers.useKnownSince(owner) < attempt.arrivedAt) {
                NavigableSet<Attempt> line = waiting.computeIfAbsent(
                        owner, first -> new TreeSet<>(Comparator.comparingLong(each -> each.arrivedAt)));
                line.add(attempt);
                while (!line.isEmpty() && line.first().arrivedAt < time.now() - TimeoutPolicy.LONGEST_NEWS_WAIT) {
                    line.pollFirst();
                }
                return;
            }
        }
    }

    /** That cell has been heard, as an owner and as a borrower. */
    void heard(int cell) {
        if (!waiting.isEmpty()) {
            wakeFor(cell);
            wakeFor(states.cell());
        }
    }

    private void wakeFor(int owner) {
        waiting.computeIfPresent(owner, (same, line) -> {
            long knownSince = peers.useKnownSince(owner);
            while (!line.isEmpty() && line.first().arrivedAt <= knownSince) {
                Attempt attempt = line.first();
                line.remove(attempt);
                if (attempt.is(Attempt.State.WAITING)) {
                    wake.accept(attempt);
                }
            }
            return line.isEmpty() ? null : line;
        });
    }
}
