package dev.tollgate.replica.raft.peers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ReachTest implements StatusPoller.Line {
    private static final List<String> OTHERS = List.of("near", "far");

    private volatile Set<String> answering = Set.copyOf(OTHERS);

    @Test
    @Timeout(60)
    void anAnswerFromBeforeAnElectionDoesNotCount() throws InterruptedException {
        try (StatusPoller poller = new StatusPoller(this)) {
            Reach reach = new Reach(poller);
            awaitAnswers(reach, 1);

            answering = Set.of("near");
            assertThat(reach.answering(OTHERS, 2)).isEmpty();
            awaitAnswers(reach, 2);
        }
    }

    private void awaitAnswers(Reach reach, long term) throws InterruptedException {
        while (!reach.answering(OTHERS, term).equals(answering)) {
            reach.step(OTHERS, term, Reach.KEEP_IN_TOUCH_NANOS);
            assertThat(reach.answering(OTHERS, term)).isSubsetOf(answering);
            Thread.sleep(10);
        }
    }

    @Override
    public PeerStatus ask(String name, long timeoutMs) throws IOException {
        if (!answering.contains(name)) {
            throw new IOException("cut off");
        }
        return new PeerStatus(1, 1, Position.NONE, true, null);
    }

    @Override
    public void hangUp(String name) {}
}
