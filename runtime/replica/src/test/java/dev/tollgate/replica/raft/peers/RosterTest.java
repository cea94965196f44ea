package dev.tollgate.replica.raft.peers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.Samples;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Folders;
import dev.tollgate.replica.store.Identity;
import dev.tollgate.replica.store.Seal;
import dev.tollgate.replica.store.Starts.Start;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RosterTest {
    private static final long FIRST = 11;

    /** Another replica tells of a later start under this one's name, in the line of process 11 or of another. */
    @ParameterizedTest
    @CsvSource({"true, 11, true", "false, 11, false", "true, 13, false"})
    void aDowngradeKeepsTheSealOfTheFolderThatItRanOn(boolean ranHere, long line, boolean sealed, @TempDir Path root)
            throws IOException {
        DataFolder data = new DataFolder(root, Identity.of(Samples.charter(3), "eu"));
        data.claim().close();
        try (Seal seal = Seal.open(data)) {
            seal.affix();
            Roster first = new Roster(data, seal, "r0", FIRST);
            first.note("r1", new Roster.Claim(new Start(5, 7), true));
            first.takeName();
            if (ranHere) {
                Folders.delete(data.scratch());
                Files.createDirectories(data.scratch().resolve("history"));
            }
            data.claim().close();
            Roster again = new Roster(data, seal, "r0", 15);

            again.note("r0", new Roster.Claim(new Start(first.claim().start().number() + 1, 13, line), true));
            again.takeName();

            assertThat(seal.holds()).isEqualTo(sealed);
            assertThat(again.isLatest("r1", 9))
                    .as("whether r1's start is forgotten")
                    .isEqualTo(ranHere);
        }
    }
}
