package dev.tollgate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentProbesTest {
    private final RecentProbes recent = new RecentProbes();

    @Test
    void onlyASecondCopyIsARepeat() {
        for (Message message : List.of(
                new Message.Probe("leader", 1, 5, List.of("ams")),
                new Message.Probe("leader", 1, 6, List.of("ams")),
                new Message.Probe("leader", 2, 6, List.of("ams")),
                new Message.Probe("another", 2, 6, List.of("ams")),
                new Message.Crossing("another", 2, 6, "ams"),
                new Message.Crossing("another", 2, 6, "lon"))) {
            assertThat(recent.isRepeat(message, 0)).as("%s", message).isFalse();
            assertThat(recent.isRepeat(message, 400)).as("%s", message).isTrue();
        }
    }

    @Test
    void theSameProbeIsAnsweredEachTimeThatAStandbySendsIt() {
        Message probe = new Message.Probe("follower", -1, 0, List.of());
        assertThat(recent.isRepeat(probe, 0)).isFalse();
        assertThat(recent.isRepeat(probe, 10_000)).isFalse();
    }
}
