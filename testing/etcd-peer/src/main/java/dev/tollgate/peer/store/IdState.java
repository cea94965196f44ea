package dev.tollgate.peer.store;

import com.google.protobuf.ByteString;
import dev.tollgate.model.Lease;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.RequestOp;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * {@code id/ID}: which transaction decided the ID, and the state of its lease.
 *
 * @param lease null for a rejection
 * @param deadlineMs on the wall clock
 */
public record IdState(int decider, long transaction, Lease.@Nullable State lease, long deadlineMs) {
    private static final String PREFIX = "id/";
    private static final int BYTES = Integer.BYTES + 2 * Long.BYTES + 1;
    private static final byte NO_LEASE = -1;

    public static ByteString key(String id) {
        return ByteString.copyFromUtf8(PREFIX + id);
    }

    public static String idOf(KeyValue stored) {
        return stored.getKey().substring(PREFIX.length()).toStringUtf8();
    }

    public static IdState of(KeyValue stored) {
        ByteBuffer value = stored.getValue().asReadOnlyByteBuffer();
        return new IdState(value.getInt(), value.getLong(), leaseOf(value.get()), value.getLong());
    }

    public boolean held() {
        return lease == Lease.State.HELD;
    }

    public IdState with(Lease.State state, long deadline) {
        return new IdState(decider, transaction, state, deadline);
    }

    @SuppressWarnings("EnumOrdinal") // A store lasts for one measurement.
    public RequestOp put(ByteString key) {
        ByteBuffer value = ByteBuffer.allocate(BYTES)
                .putInt(decider)
                .putLong(transaction)
                .put(lease == null ? NO_LEASE : (byte) lease.ordinal())
                .putLong(deadlineMs);
        return Ops.put(key, ByteString.copyFrom(value.flip()));
    }

    @SuppressWarnings("EnumOrdinal")
    private static Lease.@Nullable State leaseOf(byte stored) {
        return stored == NO_LEASE ? null : Lease.State.values()[stored];
    }
}
