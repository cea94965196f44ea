package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredEventsTest {
    private static final long LAST = 20_000;

    @TempDir
    Path root;

    @Test
    void equalEventsInOtherBlocksAndSegmentsDoNotDiffer() throws IOException {
        try (DiskHistory one = history("one", 7, 50_000, Histories::admit);
                DiskHistory twin = history("twin", 7, 80_000, Histories::admit);
                DiskHistory recut = history("recut", 11, 50_000, Histories::admit)) {
            StoredEvents ours = StoredEvents.in(one);

            assertThat(StoredEvents.in(twin).checksum(8, LAST)).isEqualTo(ours.checksum(8, LAST));
            assertThat(StoredEvents.in(recut).checksum(8, LAST)).isNotEqualTo(ours.checksum(8, LAST));
            assertThat(ours.firstDifference(fromAfar(recut), 8, LAST)).isNull();
        }
    }

    @Test
    void aChangedEventIsFoundEvenIfItIsTheLast() throws IOException {
        Event.Admit right = Histories.admit(LAST);
        Event wrong = new Event.Admit(LAST, right.time().plusMillis(1), right.id(), right.query(), right.decision());
        try (DiskHistory one = history("one", 7, 50_000, Histories::admit);
                DiskHistory other = history("other", 7, 50_000, seq -> seq == LAST ? wrong : Histories.admit(seq))) {
            StoredEvents ours = StoredEvents.in(one);

            assertThat(StoredEvents.in(other).checksum(1, LAST)).isNotEqualTo(ours.checksum(1, LAST));
            assertThat(ours.firstDifference(fromAfar(other), 1, LAST))
                    .isEqualTo(new StoredEvents.Difference(LAST, right, wrong));
        }
    }

    @Test
    void anEventThatCannotBeDecodedDiffers() throws IOException {
        try (DiskHistory one = history("one", 1, 50_000, Histories::admit)) {
            StoredEvents ours = StoredEvents.in(one);
            byte[] cut = Arrays.copyOf(ours.page(5, 5).get(0), 4);

            assertThat(ours.firstDifference(StoredEvents.in(seq -> List.of(cut)), 5, 5))
                    .isEqualTo(new StoredEvents.Difference(5, Histories.admit(5), null));
        }
    }

    @Test
    void askingForEventsThatAreYetToComeLeavesTheHistoryOpen() throws IOException {
        try (DiskHistory one = history("one", 7, 50_000, Histories::admit)) {
            StoredEvents ours = StoredEvents.in(one);

            assertThatThrownBy(() -> ours.checksum(1, LAST + 1)).isInstanceOf(IOException.class);
            assertThat(ours.has(LAST + 1)).isFalse();
            assertThat(ours.has(LAST)).isTrue();
        }
    }

    private static StoredEvents fromAfar(DiskHistory history) {
        return StoredEvents.in(seq -> StoredEvents.in(history).page(seq, LAST));
    }

    private DiskHistory history(String name, int batch, long segmentBytes, LongFunction<Event> events)
            throws IOException {
        DiskHistory history = new DiskHistory(root.resolve(name), null, segmentBytes, fault -> {});
        history.useSegments(Histories.OWNER);
        for (long seq = 1; seq <= LAST; seq++) {
            history.append(events.apply(seq));
            if (seq % batch == 0 || seq == LAST) {
                history.endBatch();
            }
        }
        assertThat(history.events(LAST - 1, 1)).hasSize(1);
        return history;
    }
}
