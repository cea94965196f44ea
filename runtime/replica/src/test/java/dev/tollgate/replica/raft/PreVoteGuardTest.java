package dev.tollgate.replica.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.junit.jupiter.api.Test;

class PreVoteGuardTest {
    private static final RaftGroupMemberId SELF =
            RaftGroupMemberId.valueOf(RaftPeerId.valueOf("a"), RaftGroupId.emptyGroupId());
    private static final RequestVoteRequestProto PRE_VOTE = Votes.preVote(SELF, "b", 7, new Position(7, 100));

    private final List<RequestVoteRequestProto> delivered = new ArrayList<>();
    private final PreVoteGuard canvass = new PreVoteGuard(this::call, this::nanos);
    private boolean deaf;
    private long nowS;

    @Test
    void aCandidateThatCannotHearSendsNothingThatRatisSees() {
        deaf = true;
        assertThatIOException().isThrownBy(() -> canvass.ask(PRE_VOTE));
        assertThatIOException().isThrownBy(() -> canvass.ask(PRE_VOTE));
        assertThat(delivered).hasSize(2).allMatch(Votes::isSurvey);
    }

    @Test
    void theNextRoundTakesOneRoundTripButALaterElectionListensFirst() throws IOException {
        assertThat(canvass.ask(PRE_VOTE).getTerm()).isEqualTo(7);
        nowS = 3;
        canvass.ask(PRE_VOTE);
        nowS = 6;
        deaf = true;
        assertThatIOException().isThrownBy(() -> canvass.ask(PRE_VOTE));
        assertThat(delivered).map(Votes::isSurvey).containsExactly(true, false, false, true);
    }

    @Test
    void aRealVoteTakesOneRoundTrip() throws IOException {
        RequestVoteRequestProto vote = Votes.request(SELF, "b", 8);
        assertThat(canvass.ask(vote).getTerm()).isEqualTo(8);
        assertThat(delivered).containsExactly(vote);
    }

    private RequestVoteReplyProto call(RequestVoteRequestProto request) throws IOException {
        delivered.add(request);
        if (deaf) {
            throw new IOException("no answer");
        }
        return Votes.refusal(request, request.getCandidateTerm());
    }

    private long nanos() {
        return TimeUnit.SECONDS.toNanos(nowS);
    }
}
