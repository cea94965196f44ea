package dev.tollgate.ports;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void noPortIsGivenOutTwiceThoughNothingListens() {
        List<Integer> given = IntStream.rangeClosed(1, 200)
                .flatMap(turn -> {
                    int count = turn % 50 == 0 ? 40 : 1;
                    int first = Ports.freeRange(count);
                    return IntStream.range(first, first + count);
                })
                .boxed()
                .toList();
        assertThat(given).hasSize(356).doesNotHaveDuplicates();
    }

    @Test
    void anotherProcessKeepsItsPortsThoughNothingListens() throws Exception {
        Process other = new ProcessBuilder("./claim", "40").start();
        try {
            int theirs = Integer.parseInt(other.inputReader().readLine());
            assertThat(Ports.reclaim(theirs + 39, 1)).isFalse();
            assertThat(Ports.following(theirs, 3)).isNotIn(theirs, theirs + 1, theirs + 2);
        } finally {
            other.destroy();
        }
    }

    @Test
    void aClusterGrowsOnToNoPortThatThisProcessGaveOut() {
        int first = Ports.freeRange(32);
        assertThat(Ports.following(first + 1, 2) - first)
                .isNotIn(IntStream.range(-1, 32).boxed().toList());
    }

    @Test
    void aPortIsReclaimedOnlyWhileItIsSilent() throws Exception {
        int port = Ports.free();
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            assertThat(Ports.reclaim(socket.getLocalPort(), 1)).isFalse();
        }
        assertThat(Ports.reclaim(port, 1)).isTrue();
    }
}
