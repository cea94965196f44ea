package dev.tollgate.replica.raft;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * Asks for a pre-vote only where the answer can be heard. Ratis takes a pre-vote that it grants for a sign of life from
 * its leader, so a candidate that can send but not hear would keep the others from electing anyone. A survey has no such
 * effect, and goes first.
 */
final class Canvass {
    /** One round trip to another replica. It throws if no answer comes. */
    interface Call {
        RequestVoteReplyProto make(RequestVoteRequestProto request) throws IOException;
    }

    private Canvass() {}

    static RequestVoteReplyProto ask(RequestVoteRequestProto request, Call call) throws IOException {
        if (request.getPreVote()) {
            call.make(Votes.surveyBefore(request));
        }
        return call.make(request);
    }
}
