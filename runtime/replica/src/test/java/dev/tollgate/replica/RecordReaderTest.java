package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RecordReaderTest {
    private final Deque<Runnable> thread = new ArrayDeque<>();
    private final AtomicLong millis = new AtomicLong();
    private final RecordReader reader = new RecordReader(thread::add, millis::get);
    private final List<String> done = new ArrayList<>();

    @Test
    void anOwnerThatAsksForManyDelaysOnlyItselfAndIsThenRefused() {
        List.of("hog", "hog", "hog", "hog", "polite")
                .forEach(owner -> reader.read(owner, () -> done.add(owner), () -> done.add("refused")));
        while (!thread.isEmpty()) {
            thread.remove().run();
            millis.addAndGet(2000);
        }
        assertThat(done).containsExactly("hog", "polite", "hog", "refused", "refused");
    }
}
