package dev.tollgate.benchmarks.scale;

import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.History;
import dev.tollgate.model.Event;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A history that keeps a decision only until its client is done with it. */
final class LiveHistory implements History {
    private final Map<String, Decided> decisions = new HashMap<>();

    @Override
    public void append(Event event) {
        if (event instanceof Event.Admit admit) {
            decisions.put(admit.id(), new Decided(admit.query(), admit.decision(), null));
        } else if (event instanceof Event.Reject reject) {
            decisions.put(reject.id(), new Decided(reject.query(), reject.decision(), null));
        } else if (event instanceof Event.Release release) {
            decisions.computeIfPresent(
                    release.id(), (id, held) -> new Decided(held.query(), held.decision(), release.cause()));
        }
    }

    @Override
    public @Nullable Decided find(String id) {
        return decisions.get(id);
    }

    void forget(String id) {
        decisions.remove(id);
    }

    Set<String> ids() {
        return decisions.keySet();
    }
}
