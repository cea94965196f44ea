package dev.tollgate.replica.raft;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * Asks for a pre-vote only where the answer can be heard. Ratis takes a pre-vote that it grants for a sign of life from
 * its leader, so a candidate that can send but not hear would keep the others from electing anyone. A survey has no such
 * effect, and goes first.
 */
final class PreVoteGuard {
    /** It outlasts the pause between two rounds, since a distant replica cannot answer twice within one. */
    private static final long HEARD_FOR_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** One round trip to another replica. It throws if no answer comes. */
    interface Call {
        RequestVoteReplyProto make(RequestVoteRequestProto request) throws IOException;
    }

    private final Call call;
    private final LongSupplier nanos;
    private final Map<String, Long> heardAtNanos = new ConcurrentHashMap<>();

    PreVoteGuard(Call call, LongSupplier nanos) {
        this.call = call;
        this.nanos = nanos;
    }

    RequestVoteReplyProto ask(RequestVoteRequestProto request) throws IOException {
        String other = request.getServerRequest().getReplyId().toStringUtf8();
        if (request.getPreVote() && !latelyHeard(other)) {
            call.make(Votes.surveyBefore(request));
            heardAtNanos.put(other, nanos.getAsLong());
        }
        return call.make(request);
    }

    private boolean latelyHeard(String other) {
        Long atNanos = heardAtNanos.get(other);
        return atNanos != null && nanos.getAsLong() - atNanos < HEARD_FOR_NANOS;
    }
}
