package dev.tollgate.peer.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tollgate.formats.Binary;
import dev.tollgate.model.Event;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.RequestOp;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;

/**
 * {@code bundle/DECIDER/TRANSACTION/EVENTS}: the queries, decisions and releases of one transaction. In one value they
 * share their field names, and the key of each ID stays small.
 */
public record Bundle(int decider, long transaction, int events) {
    public static Bundle of(KeyValue stored) {
        String[] parts = stored.getKey().toStringUtf8().split("/", -1);
        return new Bundle(Integer.parseInt(parts[1]), Long.parseLong(parts[2]), Integer.parseInt(parts[3]));
    }

    public static RequestOp put(int decider, long transaction, List<Event> events) {
        Iterator<Event> rest = events.iterator();
        byte[] value = Binary.encodeRun(() -> rest.hasNext() ? rest.next() : null, Integer.MAX_VALUE);
        ByteString key = prefix(decider, transaction).concat(ByteString.copyFromUtf8(Integer.toString(events.size())));
        return Ops.put(key, UnsafeByteOperations.unsafeWrap(value));
    }

    /** The events have no numbers yet. */
    public static List<Event> read(Etcd etcd, int decider, long transaction) {
        return read(etcd, List.of(new Bundle(decider, transaction, 0)));
    }

    static List<Event> read(Etcd etcd, List<Bundle> bundles) {
        List<RequestOp> ranges = bundles.stream()
                .map(bundle -> Ops.getAll(prefix(bundle.decider, bundle.transaction)))
                .toList();
        return etcd.read(ranges).stream()
                .flatMap(stored -> Binary.decodeRun(stored.getValue().toByteArray(), Event.class).stream())
                .toList();
    }

    public static RequestOp listFrom(int decider, long transaction) {
        return Ops.list(ByteString.copyFromUtf8("bundle/" + decider + "/"), prefix(decider, transaction));
    }

    private static ByteString prefix(int decider, long transaction) {
        return ByteString.copyFromUtf8(String.format(Locale.ROOT, "bundle/%d/%012d/", decider, transaction));
    }
}
