package dev.tollgate.peer.store;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.Compare;
import io.etcd.jetcd.api.PutRequest;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RequestOp;

/** The parts of a transaction. */
public final class Ops {
    private Ops() {}

    public static RequestOp put(ByteString key, ByteString value) {
        return RequestOp.newBuilder()
                .setRequestPut(PutRequest.newBuilder().setKey(key).setValue(value))
                .build();
    }

    public static RequestOp get(ByteString key) {
        return get(RangeRequest.newBuilder().setKey(key));
    }

    public static RequestOp getAll(ByteString prefix) {
        return get(RangeRequest.newBuilder().setKey(prefix).setRangeEnd(endOf(prefix)));
    }

    /** The keys that have the prefix, from {@code first} on, without their values. */
    static RequestOp list(ByteString prefix, ByteString first) {
        return get(RangeRequest.newBuilder()
                .setKey(first)
                .setRangeEnd(endOf(prefix))
                .setKeysOnly(true));
    }

    /** A key's version counts its writes, so that of an absent key is 0. */
    public static Compare hasVersion(ByteString key, long version) {
        return Compare.newBuilder()
                .setKey(key)
                .setTarget(Compare.CompareTarget.VERSION)
                .setVersion(version)
                .build();
    }

    public static Compare hasValue(ByteString key, Compare.CompareResult relation, ByteString value) {
        return Compare.newBuilder()
                .setKey(key)
                .setTarget(Compare.CompareTarget.VALUE)
                .setResult(relation)
                .setValue(value)
                .build();
    }

    static ByteString endOf(ByteString prefix) {
        byte[] end = prefix.toByteArray();
        end[end.length - 1]++;
        return ByteString.copyFrom(end);
    }

    private static RequestOp get(RangeRequest.Builder range) {
        return RequestOp.newBuilder().setRequestRange(range).build();
    }
}
