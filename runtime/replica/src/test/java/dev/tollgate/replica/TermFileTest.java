package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.store.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TermFileTest {
    @TempDir
    Path root;

    @Test
    void aVoteOnAFullDiskStopsTheReplicaAndLeavesItsTermAsItWas() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("q", 3);
            cell.awaitAgreement();
            int leader = cell.leader();
            // Of the two that are left, the better-ranked one stands first.
            int voter = leader == 2 ? 1 : 2;
            Path file = termFile(cell, voter);
            Path draft = Files.createSymbolicLink(file.resolveSibling("raft-meta.tmp"), Path.of("/dev/full"));
            String before = Files.readString(file);

            cell.stop(leader);

            TestCell.awaitTrue(() -> cell.get(voter).stopped().isDone());
            cell.stopAll();
            assertThat(file).isRegularFile().hasContent(before);
            Files.delete(draft);
            cell.startAll().assertKeeps(cell.admitted());
        }
    }

    /** Release 0.4.0 left it empty after a failed write. */
    @Test
    void aCellWhoseEveryTermFileIsDamagedServesWithoutAnOverride() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("q", 3);
            cell.awaitAgreement();
            long term = cell.get(cell.leader()).committed().term();
            cell.stopAll();
            Files.writeString(termFile(cell, 0), "");
            Files.writeString(termFile(cell, 1), "term=\\u00\nvotedFor=r0\n");
            Files.delete(termFile(cell, 2));

            cell.startAll().assertKeeps(cell.admitted());

            assertThat(cell.get(cell.leader()).committed().term()).isGreaterThan(term);
        }
    }

    private static Path termFile(TestCell cell, int replica) throws IOException {
        return DataFolder.existing(cell.folder(replica)).log().resolve("raft-meta");
    }
}
