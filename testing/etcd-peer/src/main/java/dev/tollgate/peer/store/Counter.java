package dev.tollgate.peer.store;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.Compare;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.RequestOp;

/**
 * {@code used/DECIDER/RESOURCE}: what one decider has admitted, less what it has released. Only that decider writes it.
 * It may be negative, since any decider may release any query, and the sum over the deciders is what is reserved.
 */
public record Counter(int decider, int resource, long amount) {
    public static final ByteString PREFIX = ByteString.copyFromUtf8("used/");

    public static Counter of(KeyValue stored) {
        String[] parts = stored.getKey().toStringUtf8().split("/", -1);
        return new Counter(
                Integer.parseInt(parts[1]),
                Integer.parseInt(parts[2]),
                Longs.fromByteArray(stored.getValue().toByteArray()) ^ Long.MIN_VALUE);
    }

    public RequestOp put() {
        return Ops.put(key(), sortable(amount));
    }

    /** A comparison of an absent key's value fails, so every counter must have been made first. */
    public Compare notExceeded() {
        return Ops.hasValue(key(), Compare.CompareResult.LESS, sortable(amount + 1));
    }

    public ByteString key() {
        return PREFIX.concat(ByteString.copyFromUtf8(decider + "/" + resource));
    }

    /** etcd compares values as unsigned bytes. */
    private static ByteString sortable(long amount) {
        return ByteString.copyFrom(Longs.toByteArray(amount ^ Long.MIN_VALUE));
    }
}
