package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HashRunTest {
    @TempDir
    Path folder;

    private final Random random = new Random(1);

    @Test
    void everyHashIsFoundInUnderEightBytesAndNoNewOneIs() throws IOException {
        // Just above a power of two, buckets are smallest, and their offsets and checksums cost most.
        for (int count : new int[] {0, 1, 70, 131_073, 200_000}) {
            long firstSeq = 5_000_000_000L;
            long[] hashes =
                    random.longs(count, 0, 1L << HashRun.HASH_BITS).sorted().toArray();
            long[] seqs = random.longs(count, firstSeq, firstSeq + 7L * count + 1)
                    .map(seq -> seq % 1000 == 0 ? 1 : seq)
                    .toArray();
            try (HashRun run = write(hashes, seqs, firstSeq, firstSeq + 7L * count)) {
                for (int at = 0; at < count; at++) {
                    ArchivedId found = matches(run, hashes[at]).get(0);
                    assertThat(seqs[at]).isBetween(found.firstSeq(), found.lastSeq());
                    assertThat(found.ending()).isEqualTo(IdState.ending(IdState.ofFate(at % 4)));
                }
                List<ArchivedId> mistaken = new ArrayList<>();
                for (int fresh = 0; fresh < 400_000; fresh++) {
                    run.addMatches(random.nextLong(1L << HashRun.HASH_BITS), mistaken);
                }
                assertThat(mistaken).isEmpty();
                assertThat(Files.size(run.path())).isLessThan(8L * count + 40);
            }
        }
    }

    @Test
    void equalHashesAndTheExtremesAreAllKept() throws IOException {
        long highest = (1L << HashRun.HASH_BITS) - 1;
        long[] hashes = LongStream.range(0, 64).map(at -> at < 2 ? 0 : highest).toArray();
        try (HashRun run = write(hashes, LongStream.rangeClosed(1, 64).toArray(), 1, 64)) {
            assertThat(matches(run, 0)).hasSize(2);
            assertThat(matches(run, highest)).hasSize(62);
        }
    }

    @Test
    void noFlippedBitMakesAnArchivedIdPassForNew() throws IOException {
        long[] hashes = random.longs(70, 0, 1L << HashRun.HASH_BITS).sorted().toArray();
        try (HashRun sound = write(hashes, LongStream.rangeClosed(1, 70).toArray(), 1, 70)) {
            for (int at = 0; at < Files.size(sound.path()); at++) {
                byte[] bytes = Files.readAllBytes(sound.path());
                bytes[at] ^= (byte) (1 << random.nextInt(8));
                try (HashRun damaged =
                        new HashRun(Files.write(folder.resolve("copy" + at), bytes), Histories.OWNER, sound.listed())) {
                    assertThatThrownBy(() -> {
                                for (long hash : hashes) {
                                    assertThat(matches(damaged, hash)).isEqualTo(matches(sound, hash));
                                }
                            })
                            .isInstanceOf(DamagedFileException.class);
                }
            }
            try (HashRun foreign = new HashRun(sound.path(), new HistoryOwner("cluster", "eu", 8), sound.listed())) {
                assertThatThrownBy(foreign::requireOwn).isInstanceOf(DamagedFileException.class);
            }
        }
    }

    private HashRun write(long[] hashes, long[] seqs, long firstSeq, long lastSeq) throws IOException {
        try (HashRunWriter out = new HashRunWriter(folder, Histories.OWNER, firstSeq, lastSeq, hashes.length)) {
            for (int at = 0; at < hashes.length; at++) {
                out.add(hashes[at], seqs[at] >> HashRun.ZONE_BITS, at % 4);
            }
            return out.finish();
        }
    }

    private static List<ArchivedId> matches(HashRun run, long hash) throws IOException {
        List<ArchivedId> found = new ArrayList<>();
        run.addMatches(hash, found);
        return found;
    }
}
