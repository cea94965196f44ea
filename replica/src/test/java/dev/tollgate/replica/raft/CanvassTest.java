package dev.tollgate.replica.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.junit.jupiter.api.Test;

class CanvassTest {
    private static final RaftGroupMemberId SELF =
            RaftGroupMemberId.valueOf(RaftPeerId.valueOf("a"), RaftGroupId.emptyGroupId());
    private static final RequestVoteRequestProto PRE_VOTE = Votes.preVote(SELF, "b", 7, new Position(7, 100));

    private final List<RequestVoteRequestProto> delivered = new ArrayList<>();

    @Test
    void aCandidateThatCannotHearSendsNothingThatRatisSees() {
        assertThatIOException()
                .isThrownBy(() -> Canvass.ask(PRE_VOTE, request -> {
                    delivered.add(request);
                    throw new IOException("no answer");
                }));
        assertThat(delivered).isNotEmpty().allMatch(Votes::isSurvey);
    }

    @Test
    void oneThatCanHearGetsTheAnswerToItsPreVote() throws IOException {
        assertThat(Canvass.ask(PRE_VOTE, this::echoTerm).getTerm()).isEqualTo(7);
        assertThat(delivered).endsWith(PRE_VOTE);
    }

    @Test
    void aRealVoteTakesOneRoundTrip() throws IOException {
        RequestVoteRequestProto vote = Votes.request(SELF, "b", 8);
        assertThat(Canvass.ask(vote, this::echoTerm).getTerm()).isEqualTo(8);
        assertThat(delivered).containsExactly(vote);
    }

    private RequestVoteReplyProto echoTerm(RequestVoteRequestProto request) {
        delivered.add(request);
        return Votes.refusal(request, request.getCandidateTerm());
    }
}
