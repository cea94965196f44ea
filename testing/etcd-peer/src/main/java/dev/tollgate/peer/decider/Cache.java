package dev.tollgate.peer.decider;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tollgate.model.Event;
import dev.tollgate.peer.store.Bundle;
import dev.tollgate.peer.store.Etcd;
import dev.tollgate.peer.store.IdState;
import dev.tollgate.peer.store.Ops;
import dev.tollgate.peer.store.Turn;
import io.etcd.jetcd.api.KeyValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The held leases, the IDs in flight and those that ended last. Any other ID is taken to be new, which spares a read
 * before each write: a transaction compares every ID that it touches, so a wrong guess only costs time.
 */
final class Cache {
    private static final int MAX_SETTLED = 50_000;

    private record Origin(int decider, long transaction) {}

    private final Map<String, Known> byId = new HashMap<>();
    private final Map<String, Known> settled = new LinkedHashMap<>();
    private final Etcd etcd;
    private final DeciderSettings settings;

    Cache(Etcd etcd, DeciderSettings settings) {
        this.etcd = etcd;
        this.settings = settings;
    }

    @Nullable
    Known get(String id) {
        Known known = byId.get(id);
        return known != null ? known : settled.get(id);
    }

    void set(String id, @Nullable Known known) {
        if (known == null) {
            byId.remove(id);
        } else {
            byId.put(id, known);
        }
    }

    /** Call it once {@code durable} is in etcd. */
    void retireIfSettled(String id, Known durable) {
        if (!durable.state().held() && byId.remove(id, durable)) {
            settled.put(id, durable);
            if (settled.size() > MAX_SETTLED) {
                settled.remove(settled.keySet().iterator().next());
            }
        }
    }

    Collection<Known> unsettled() {
        return byId.values();
    }

    /** Finds the leases that an earlier process in this place granted, so that they still expire. */
    void recover(Turn turn) {
        for (KeyValue listed : etcd.read(List.of(Bundle.listFrom(turn.decider(), turn.oldestLive())))) {
            refresh(Bundle.read(etcd, turn.decider(), Bundle.of(listed).transaction()).stream()
                    .filter(Event.Admit.class::isInstance)
                    .map(event -> ((Event.Admit) event).id())
                    .toList());
            byId.values().removeIf(known -> !known.state().held());
        }
    }

    /** Blocks. No transaction that can succeed may be in flight. */
    void refresh(List<String> ids) {
        List<KeyValue> changed = new ArrayList<>();
        for (List<String> some : Lists.partition(ids, settings.batch())) {
            changed.addAll(
                    etcd.read(some.stream().map(id -> Ops.get(IdState.key(id))).toList()));
        }
        changed.removeIf(this::isCached);
        Map<String, KeyValue> wanted = Maps.uniqueIndex(changed, IdState::idOf);
        changed.stream()
                .map(IdState::of)
                .map(state -> new Origin(state.decider(), state.transaction()))
                .distinct()
                .forEach(origin -> load(origin, wanted));
    }

    private boolean isCached(KeyValue stored) {
        Known known = get(IdState.idOf(stored));
        return known != null && known.version() == stored.getVersion();
    }

    private void load(Origin origin, Map<String, KeyValue> wanted) {
        for (Event event : Bundle.read(etcd, origin.decider(), origin.transaction())) {
            if (event instanceof Event.Admit admit && wanted.containsKey(admit.id())) {
                KeyValue key = wanted.get(admit.id());
                set(admit.id(), new Known(admit.query(), admit.decision(), IdState.of(key), key.getVersion()));
            } else if (event instanceof Event.Reject reject && wanted.containsKey(reject.id())) {
                KeyValue key = wanted.get(reject.id());
                set(reject.id(), new Known(reject.query(), reject.decision(), IdState.of(key), key.getVersion()));
            }
        }
    }
}
