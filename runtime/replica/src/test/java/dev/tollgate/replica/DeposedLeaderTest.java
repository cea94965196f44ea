package dev.tollgate.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Request;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeposedLeaderTest {
    @TempDir
    Path root;

    /** Its log runs past the checkpoint that it copies. If it led again, it would send what is left to others. */
    @Test
    void aRefillLeavesNoneOfItsUncommittedEntries() throws Exception {
        RaftTuning tiny = new RaftTuning(10_000, 1, Duration.ofHours(1), 4_000);
        try (TestCell cell = new TestCell(root, 3, tiny, 0).startAll()) {
            cell.admit("first", 1);
            cell.awaitAgreement();
            int deposed = cell.leader();
            cell.setCut(deposed, true);
            long agreed = cell.get(deposed).committed().index();
            for (int number = 0; number < 400; number++) {
                cell.get(deposed).request(new Request.Submit(Samples.query("unheard" + number), 10_000), none -> {});
                Thread.sleep(2);
            }
            cell.admitUntilPurged(cell.leader(), agreed + 2);
            cell.setCut(deposed, false);
            cell.awaitAgreement();
            cell.stop(deposed);

            for (Path file :
                    Folders.list(DataFolder.existing(cell.folder(deposed)).log())) {
                assertThat(Files.readString(file, ISO_8859_1).contains("unheard"))
                        .as("%s has one", file)
                        .isFalse();
            }
        }
    }
}
