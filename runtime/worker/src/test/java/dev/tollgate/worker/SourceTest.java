package dev.tollgate.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SourceTest {
    private final List<Digest> sent = new ArrayList<>();
    private final AtomicInteger breaks = new AtomicInteger();

    @Property(seed = "1", tries = 100)
    void itNeverRunsAheadOfWhatIsReleasedAndReportsWhatItSent(
            @ForAll @IntRange(min = 1, max = 600_000) int bytes, @ForAll @IntRange(min = 1, max = 40) int steps) {
        Source source = source(bytes);
        Digest.Running received = new Digest.Running();
        Future<Buffer> chunk = source.next(0);
        for (int step = 1; step <= steps; step++) {
            source.release((double) step / steps);
            for (; chunk.isComplete() && chunk.result().length() > 0; chunk = source.next(0)) {
                received.add(chunk.result().getBytes());
            }
            assertThat(received.bytes()).isLessThanOrEqualTo((long) bytes * step / steps);
        }
        source.close();

        assertThat(received.bytes()).isEqualTo(bytes);
        assertThat(sent).containsExactly(received.digest());
        assertThat(breaks).hasValue(0);
    }

    @Test
    void oneThatIsClosedEarlyFailsItsReaderAndSaysSoOnce() {
        Source source = source(1000);
        Future<Buffer> waiting = source.next(0);
        source.close();
        source.close();

        assertThat(waiting.failed()).isTrue();
        assertThat(breaks).hasValue(1);
        assertThat(sent).isEmpty();
    }

    private Source source(int bytes) {
        sent.clear();
        return new Source("job", new Job.Stream(0, bytes, List.of()), sent::add, breaks::incrementAndGet);
    }
}
