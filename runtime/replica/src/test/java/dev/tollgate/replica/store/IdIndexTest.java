package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.replica.TestCell;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdIndexTest {
    @TempDir
    Path folder;

    /** Real keys are spread evenly, so only made-up ones reach the ties of the sort and the halving of the search. */
    @ParameterizedTest
    @ValueSource(ints = {1, 40, 58})
    void aRunFindsEveryKeyAndNoOtherHoweverTheyCrowd(int sharedBits) throws IOException {
        Random random = new Random(sharedBits);
        List<IdKey> keys = Stream.generate(() -> new IdKey(random.nextLong() >>> sharedBits, random.nextLong()))
                .limit(5000)
                .toList();
        IdTable table = new IdTable();
        for (int at = 0; at < keys.size(); at += 2) {
            table.addAll(new long[] {keys.get(at).high(), keys.get(at).low(), IdState.admitted(at + 1L)});
        }
        try (IdRun run = table.write(folder, Histories.OWNER, 1, keys.size())) {
            for (int at = 0; at < keys.size(); at++) {
                assertThat(new SearchCache().get(run, keys.get(at)))
                        .isEqualTo(at % 2 == 0 ? IdState.admitted(at + 1L) : IdState.UNKNOWN);
            }
        }
    }

    @Test
    void afterARestartNoMergeCrossesTheEndOfTheArchive() throws Exception {
        try (IdIndex index = new IdIndex(folder, Histories.OWNER, 0, fault -> {})) {
            index.awaitArchivedSeq();
            for (int seq = 1; seq <= 30; seq++) {
                index.add(List.of(Histories.admit(seq)));
                index.flush(seq);
            }
            assertThat(index.listed()).hasSize(30);

            index.archivedUpTo(27);

            TestCell.awaitTrue(() -> index.listed().size() < 12);
            assertThat(index.listed()).extracting(HistoryFile::lastSeq).contains(27L);
        }
    }

    @Test
    void readersMissNoIdOrEndingWhileRunsAreWrittenAndMerged() throws Exception {
        int lag = 700;
        AtomicInteger added = new AtomicInteger();
        CompletableFuture<Throwable> fault = new CompletableFuture<>();
        try (IdIndex index = new IdIndex(folder, Histories.OWNER, 0, fault::complete)) {
            FutureTask<Integer> reader = new FutureTask<>(() -> {
                Random random = new Random(1);
                int reads = 0;
                for (int known = 0; known < 40_000; known = added.get(), reads++) {
                    int number = random.nextInt(known + 1);
                    long state = index.get("q" + number);
                    assertThat(IdState.seq(state)).isEqualTo(number);
                    if (number > 0 && number <= known - lag) {
                        assertThat(IdState.ending(state)).isEqualTo(Lease.State.CANCELLED);
                    }
                }
                return reads;
            });
            Threads.named("reader").newThread(reader).start();
            for (int number = 1; number <= 40_000; number++) {
                if (number > lag) {
                    index.add(List.of(new Event.Release(
                            number, Instant.EPOCH, "q" + (number - lag), Lease.State.CANCELLED, null)));
                }
                index.add(List.of(Histories.admit(number)));
                added.set(number);
                if (number % 400 == 0) {
                    index.flush(number);
                }
            }
            assertThat(reader.get()).isPositive();
            TestCell.awaitTrue(() -> index.listed().size() < 20);
            for (int number = 1; number <= 40_000; number++) {
                assertThat(index.get("q" + number))
                        .isEqualTo(IdState.admitted(number)
                                | (number <= 40_000 - lag ? IdState.released(Lease.State.CANCELLED) : 0));
            }
        }
        assertThat(fault).isNotDone();
    }
}
