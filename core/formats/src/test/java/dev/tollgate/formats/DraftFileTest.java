package dev.tollgate.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DraftFileTest {
    @TempDir
    Path folder;

    @Test
    void anUnfinishedDraftLeavesTheEarlierFileAndNothingElse() throws IOException {
        Path file = Files.writeString(folder.resolve("out"), "earlier");
        try (DraftFile draft = new DraftFile(file)) {
            draft.out().write(new byte[1 << 20]);
        }

        assertThat(file).hasContent("earlier");
        assertThat(folder.toFile().list()).containsExactly("out");
    }

    @Test
    void aLinkStaysALinkAndAPrivateFileStaysPrivate() throws IOException {
        Path file = folder.resolve("out");
        Path link = Files.createSymbolicLink(folder.resolve("latest"), file.getFileName());
        DraftFile.write(link, "first");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
        DraftFile.write(link, "second");

        assertThat(link).isSymbolicLink();
        assertThat(file).hasContent("second");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
    }
}
