package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Request;
import dev.tollgate.replica.store.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One replica's disk stops answering, and later comes back. */
class HungDiskTest {
    @TempDir
    Path root;

    @Test
    void aLeaderThatCannotSyncMakesWayAndSaysWhy() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("before", 1);
            cell.awaitAgreement();
            int hung = cell.leader();
            try (HungDisk disk = new HungDisk(cell.get(hung))) {
                cell.get(hung).request(new Request.Submit(Samples.query("stuck"), 10_000), answer -> {});

                cell.awaitObstacle(hung, "its disk has synced nothing");
                TestCell.awaitTrue(
                        () -> !("r" + hung).equals(cell.get((hung + 1) % 3).leader()));
                cell.admit("during", 3);
            }
            cell.awaitAgreement();
            cell.assertKeeps(cell.admitted());
        }
    }

    @Test
    void aFollowerInstallsACopyOnlyOnceItsWritesAreDone() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            cell.admit("before", 1);
            cell.awaitAgreement();
            int leader = cell.leader();
            int hung = (leader + 1) % 3;
            try (HungDisk disk = new HungDisk(cell.get(hung))) {
                cell.admit("queued", 20);
                cell.setCut(hung, true);
                cell.admitUntilPurged(leader, cell.get(leader).committed().index() + 20);
                cell.setCut(hung, false);
                TestCell.awaitTrue(() -> hasCopied(cell.folder(hung)));
                cell.admit("later", 20);
            }
            cell.awaitAgreement();
            assertThat(cell.get(hung).stopped()).isNotDone();
            cell.stop((leader + 2) % 3);
            cell.admit("after", 3);
        }
    }

    private static boolean hasCopied(Path folder) {
        try {
            return Folders.list(folder.resolve("incoming")).stream()
                    .anyMatch(copy -> copy.resolve("checksums.smile").toFile().exists());
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }
}
