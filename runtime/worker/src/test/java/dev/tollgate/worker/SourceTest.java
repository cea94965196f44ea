package dev.tollgate.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.relay.hop.Body;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceTest {
    private static final int BYTES = 3_000_000;

    /** A reader that resumes gets chunks with other borders, and all that had been sent past its position was lost. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5000, 262_139, 1_234_567, 2_000_000})
    void aByteDependsOnlyOnItsPosition(int position) {
        List<Digest> sent = new ArrayList<>();
        Source source = new Source("job", new Job.Stream(0, BYTES, List.of()), sent::add, () -> {});
        source.release(0.7);
        Buffer first = drain(source.readFrom(0));

        source.release(1);
        byte[] arrived = first.getBuffer(0, position)
                .appendBuffer(drain(source.readFrom(position)))
                .getBytes();

        assertThat(Arrays.mismatch(first.getBytes(), arrived)).isEqualTo(first.length());
        Digest.Running digest = new Digest.Running();
        digest.add(arrived);
        assertThat(sent).containsExactly(digest.digest());
        assertThat(arrived).hasSize(BYTES);
    }

    /** Up to the end, or to what has been released. */
    private static Buffer drain(Body body) {
        Buffer all = Buffer.buffer();
        for (Buffer chunk = body.next(1).result();
                chunk != null && chunk.length() > 0;
                chunk = body.next(1).result()) {
            all.appendBuffer(chunk);
        }
        return all;
    }
}
