package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ScratchOwnerTest {
    private static final FileTime LONG_AGO = FileTime.from(Instant.parse("2020-01-01T00:00:00Z"));

    private final ScratchOwner live = new ScratchOwner("query-live-", "127.0.0.1", 0);
    private final ScratchOwner dead = new ScratchOwner("query-dead-", "127.0.0.1", 0);

    @TempDir
    Path scratch;

    @Test
    void aDriverDeletesOthersOldFoldersAndOnlyTheNamedOneOfItsOwn() throws IOException {
        Path cache = oldFolder(live);
        Path ended = oldFolder(live);
        Path orphan = oldFolder(dead);
        live.delete(scratch.toString(), scratch.relativize(ended).toString());
        assertThat(cache).exists();
        assertThat(ended).doesNotExist();
        assertThat(orphan).doesNotExist();
    }

    @Test
    @Timeout(60)
    void anotherDriverLeavesALiveDriversOldFolder() throws Exception {
        Path cache = oldFolder(live);
        Path orphan = oldFolder(dead);
        var timer = live.keepFresh(scratch.toString(), Duration.ofMillis(1));
        try {
            while (Files.getLastModifiedTime(cache).equals(LONG_AGO)) {
                Thread.sleep(1);
            }
        } finally {
            timer.shutdown();
        }
        ScratchOwner other = new ScratchOwner("query-other-", "127.0.0.1", 0);
        other.delete(scratch.toString(), other.newFolder());
        assertThat(cache).exists();
        assertThat(orphan).doesNotExist();
    }

    private Path oldFolder(ScratchOwner owner) throws IOException {
        return Files.setLastModifiedTime(Files.createDirectory(scratch.resolve(owner.newFolder())), LONG_AGO);
    }
}
