package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tollgate.replica.Samples;
import dev.tollgate.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SealTest {
    private DataFolder data;

    @BeforeEach
    void makeFolder(@TempDir Path root) throws IOException {
        data = new DataFolder(root, Identity.of(Samples.charter(3), "eu"));
        data.claim().close();
        Files.createDirectories(data.log());
    }

    @Test
    void itOutlastsAKillAndKnowsTheLastSync() throws IOException {
        try (Seal killed = Seal.open(data)) {
            killed.noteSynced(3);
            killed.renew();
            killed.noteSynced(7);

            try (Seal seal = Seal.open(data)) {
                assertThat(seal.holds()).isTrue();
                assertThat(seal.syncedIndex()).isEqualTo(7);
            }
        }
    }

    /** As rsync --inplace does: no inode changes, and what is the same is not touched. */
    @Test
    void noCopyHoldsThatIsWrittenBackAfterARenewal() throws Exception {
        for (int renewals = 1; renewals <= 4; renewals++) {
            Map<Path, byte[]> copy = new HashMap<>();
            try (Seal seal = Seal.open(data)) {
                seal.affix();
                new Starts(Map.of("r1", new Starts.Start(5, 7)), Map.of(), null, false).write(data);
                for (Path file : Folders.list(data.root())) {
                    if (Files.isRegularFile(file)) {
                        copy.put(file, Files.readAllBytes(file));
                    }
                }
                for (int renewal = 0; renewal < renewals; renewal++) {
                    seal.noteSynced(renewal);
                    seal.renew();
                }
            }
            awaitLaterChangeTime();
            for (Map.Entry<Path, byte[]> file : copy.entrySet()) {
                if (!Arrays.equals(Files.readAllBytes(file.getKey()), file.getValue())) {
                    Files.write(file.getKey(), file.getValue());
                }
            }

            assertThat(holds()).as("after %d renewals", renewals).isFalse();
            assertThat(Starts.read(data).byReplica()).isEmpty();
        }
    }

    @Test
    void aStoppedFolderKeepsItsSealThroughAChangeOfMode() throws IOException {
        try (Seal seal = Seal.open(data)) {
            seal.noteSynced(7);
        }
        assumeBirthTimes();
        changeModes();

        assertThat(Seal.peek(data)).hasValue(7);
        assertThat(holds()).isTrue();
    }

    /** As cp -a does, over the same inodes where it can. The last release does not know the mark of a stop. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noCopyOfAStoppedFolderHoldsOnceItsReplicaHasRunAgain(boolean ranLastRelease) throws IOException {
        assertThat(holds()).isTrue();
        Map<Path, byte[]> copy = new HashMap<>();
        Map<Path, FileTime> times = new HashMap<>();
        for (Path file : Folders.walk(data.root())) {
            if (Files.isRegularFile(file)) {
                copy.put(file, Files.readAllBytes(file));
                times.put(file, Files.getLastModifiedTime(file));
            }
        }
        awaitLaterChangeTime();
        if (ranLastRelease) {
            Folders.delete(data.scratch());
            Files.createDirectory(data.scratch());
        } else {
            assertThat(holds()).isTrue();
        }
        for (Path file : copy.keySet()) {
            Files.setLastModifiedTime(Files.write(file, copy.get(file)), times.get(file));
        }
        changeModes();

        assertThat(holds()).isFalse();
    }

    @Test
    @KnownBug("NEW2241")
    void aKilledReplicasFolderKeepsItsSealThroughAChangeOfMode() throws IOException {
        try (Seal unused = Seal.open(data)) {
            changeModes();

            assertThat(holds()).isTrue();
        }
    }

    @Test
    void onlyAnEarlierReleasesFolderIsSealedAsItIsFound() throws IOException {
        assertThat(holds()).isTrue();

        new Founding(data, Samples.charter(3)).store();
        Files.delete(data.sealFile());

        assertThat(holds()).isFalse();
    }

    @Test
    void aDamagedSealDoesNotHold() throws IOException {
        for (int at = 0; at < SealText.BYTES; at += 5) {
            try (Seal seal = Seal.open(data)) {
                seal.affix();
            }
            byte[] bytes = Files.readAllBytes(data.sealFile());
            bytes[at] ^= 1;
            Files.write(data.sealFile(), bytes);

            assertThat(holds()).as("byte %d", at).isFalse();
        }
    }

    private void assumeBirthTimes() throws IOException {
        Path probe =
                Files.setLastModifiedTime(Files.createFile(data.scratch().resolve("born")), FileTime.fromMillis(0));
        assumeTrue(
                ((FileTime) Files.getAttribute(probe, "creationTime")).toMillis() > 0, "birth times are not kept here");
    }

    private void changeModes() throws IOException {
        awaitLaterChangeTime();
        for (Path file : Folders.walk(data.root())) {
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
        }
    }

    private boolean holds() throws IOException {
        data.claim().close();
        try (Seal seal = Seal.open(data)) {
            return seal.holds();
        }
    }

    /** The kernel dates files by a clock that moves in steps of some milliseconds. */
    private void awaitLaterChangeTime() throws IOException {
        Path probe = data.scratch().resolve("probe");
        Object before = Files.getAttribute(Files.write(probe, new byte[1]), "unix:ctime");
        while (before.equals(Files.getAttribute(Files.write(probe, new byte[1]), "unix:ctime"))) {
            Thread.onSpinWait();
        }
    }
}
