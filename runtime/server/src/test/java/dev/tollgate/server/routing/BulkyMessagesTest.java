package dev.tollgate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Decision;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BulkyMessagesTest {
    private final BulkyMessages messages = new BulkyMessages(1 << 20);
    private final Envelope.Reply large = new Envelope.Reply(
            0,
            0,
            new Answer.Quoted(new Decision.Rejection("q", "why", false, null, List.of(), "x".repeat(10_000))),
            null);

    @Test
    void aFloodOfLargeAnswersLeavesRoomForRenewalsAndForOthers() {
        List<Runnable> held = Stream.generate(() -> messages.take(new Request.Get("hog:1"), large))
                .limit(1000)
                .takeWhile(Objects::nonNull)
                .toList();
        assertThat(held).hasSizeBetween(40, 60);
        assertThat(messages.take(new Request.Renew("hog:2"), large)).isNotNull();
        assertThat(messages.take(new Request.Get("polite:1"), large)).isNotNull();
        held.forEach(Runnable::run);
        assertThat(messages.take(new Request.Get("hog:1"), large)).isNotNull();
    }
}
