package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckedFileTest {
    @TempDir
    Path root;

    record Bulky(List<byte[]> bulk, long last) {}

    /** It passes over the bulk, which would not fit this test's heap. */
    record End(long last) {}

    @Test
    void aValueMayBeLargerThanAnyArray() throws IOException {
        Path file = root.resolve("large");

        CheckedFile.write(file, new Bulky(Collections.nCopies(33_000, new byte[1 << 16]), 7));

        assertThat(CheckedFile.read(file, End.class)).isEqualTo(new End(7));
    }

    @Test
    void aFlippedBitIsReportedAsDamageAndNeverDecoded() throws IOException {
        Path file = root.resolve("small");
        long[] value = LongStream.range(0, 100).map(number -> number * number).toArray();
        CheckedFile.write(file, value);
        byte[] whole = Files.readAllBytes(file);

        // GZIP's header has bytes that mean nothing.
        for (int at = 10; at < whole.length; at++) {
            byte[] damaged = whole.clone();
            damaged[at] ^= 1;
            Files.write(file, damaged);
            assertThatThrownBy(() -> CheckedFile.read(file, long[].class)).isInstanceOf(DamagedFileException.class);
        }
    }
}
