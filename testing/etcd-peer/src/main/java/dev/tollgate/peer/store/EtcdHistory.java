package dev.tollgate.peer.store;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Event;
import io.etcd.jetcd.api.KeyValue;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** All deciders' events in the order of etcd's revisions, for the audit. It costs nothing until it is read. */
public final class EtcdHistory {
    /** Each read is a round trip to a quorum, and at a low rate a bundle holds one event. */
    private static final int BUNDLES_PER_READ = 50;

    private final Etcd etcd;
    private final ClusterConfig config;
    private final long[] nextTransaction;
    private final NavigableMap<Long, Bundle> byFirstSeq = new TreeMap<>();
    private long lastSeq = 1;

    public EtcdHistory(Etcd etcd, ClusterConfig config, int deciders) {
        this.etcd = etcd;
        this.config = config;
        nextTransaction = new long[deciders];
    }

    public synchronized List<Event> events(long after, int limit) {
        if (limit == 0) {
            return List.of();
        }
        if (after == 0) {
            return List.of(new Event.Amend(1, Instant.EPOCH, config));
        }
        if (after >= lastSeq) {
            catchUp();
        }
        if (after >= lastSeq) {
            return List.of();
        }
        long seq = byFirstSeq.floorKey(after + 1);
        List<Bundle> holders = byFirstSeq.subMap(seq, true, after + limit, true).values().stream()
                .limit(BUNDLES_PER_READ)
                .toList();
        List<Event> page = new ArrayList<>();
        for (Event event : Bundle.read(etcd, holders)) {
            if (seq > after && page.size() < limit) {
                page.add(numbered(event, seq));
            }
            seq++;
        }
        return page;
    }

    private void catchUp() {
        etcd
                .read(IntStream.range(0, nextTransaction.length)
                        .mapToObj(decider -> Bundle.listFrom(decider, nextTransaction[decider]))
                        .toList())
                .stream()
                .sorted(Comparator.comparingLong(KeyValue::getModRevision))
                .map(Bundle::of)
                .forEachOrdered(this::append);
    }

    private void append(Bundle bundle) {
        byFirstSeq.put(lastSeq + 1, bundle);
        lastSeq += bundle.events();
        nextTransaction[bundle.decider()] = bundle.transaction() + 1;
    }

    private static Event numbered(Event event, long seq) {
        if (event instanceof Event.Admit admit) {
            return new Event.Admit(seq, admit.time(), admit.id(), admit.query(), admit.decision());
        } else if (event instanceof Event.Reject reject) {
            return new Event.Reject(seq, reject.time(), reject.id(), reject.query(), reject.decision());
        }
        Event.Release release = (Event.Release) event;
        return new Event.Release(seq, release.time(), release.id(), release.cause(), release.actual());
    }
}
