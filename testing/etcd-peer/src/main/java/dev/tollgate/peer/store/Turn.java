package dev.tollgate.peer.store;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.Compare;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.RequestOp;
import io.etcd.jetcd.api.TxnRequest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * {@code turn/DECIDER}: names the decider's last transaction. Each one requires its predecessor's, so several can be
 * in flight, and none takes effect out of order or after another process has taken the decider's place.
 *
 * @param process drawn at random on each start
 * @param oldestLive no earlier transaction of this decider admitted a query that is still held
 */
public record Turn(int decider, long process, long number, long oldestLive) {
    /** Shuts out whichever process was this decider before. */
    public static Turn take(Etcd etcd, int decider) {
        while (true) {
            List<KeyValue> stored = etcd.read(List.of(Ops.get(key(decider))));
            Turn last = stored.isEmpty() ? new Turn(decider, 0, 0, 0) : of(decider, stored.get(0));
            Turn next = new Turn(decider, ThreadLocalRandom.current().nextLong(), last.number, last.oldestLive);
            TxnRequest swap = TxnRequest.newBuilder()
                    .addCompare(stored.isEmpty() ? Ops.hasVersion(key(decider), 0) : last.stands())
                    .addSuccess(next.put())
                    .build();
            if (etcd.run(swap).getSucceeded()) {
                return next;
            }
        }
    }

    public static Turn of(int decider, KeyValue stored) {
        ByteBuffer value = stored.getValue().asReadOnlyByteBuffer();
        return new Turn(decider, value.getLong(), value.getLong(), value.getLong());
    }

    public Compare stands() {
        return Ops.hasValue(key(decider), Compare.CompareResult.EQUAL, value());
    }

    public RequestOp put() {
        return Ops.put(key(decider), value());
    }

    public RequestOp get() {
        return Ops.get(key(decider));
    }

    private ByteString value() {
        return ByteString.copyFrom(ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(process)
                .putLong(number)
                .putLong(oldestLive)
                .flip());
    }

    private static ByteString key(int decider) {
        return ByteString.copyFromUtf8("turn/" + decider);
    }
}
