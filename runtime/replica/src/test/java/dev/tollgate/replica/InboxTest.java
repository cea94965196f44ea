package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InboxTest {
    @Test
    void aFloodOfQueriesIsRefusedAndLeavesRoomForRenewals() {
        Inbox inbox = new Inbox();
        List<Answer> answers = new ArrayList<>();
        Inbox.Call submit = new Inbox.Call(new Request.Submit(Samples.query("q"), 0), answers::add);
        long accepted = IntStream.range(0, 2 * Inbox.MAX_QUERIES)
                .filter(number -> inbox.offer(submit))
                .count();

        assertThat(accepted).isEqualTo(Inbox.MAX_QUERIES);
        assertThat(inbox.offer(new Inbox.Call(new Request.Renew("held"), answers::add)))
                .isTrue();
        assertThat(inbox.offer(
                        new Inbox.Call(new Request.Quote(Samples.query("q").withTenant("other")), unheard -> {})))
                .isTrue();
        inbox.refuseAll(new Answer.Unavailable("closed"));
        assertThat(answers).hasSize(Inbox.MAX_QUERIES + 1);
        assertThat(inbox.offer(submit)).isTrue();
    }
}
