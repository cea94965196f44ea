package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Event;
import dev.tollgate.replica.Samples;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InspectionTest {
    private DataFolder data;
    private Seal seal;
    private Checkpoints checkpoints;

    @BeforeEach
    void makeFolder(@TempDir Path root) throws IOException {
        data = new DataFolder(root, Identity.of(Samples.charter(3), "eu"));
        data.claim().close();
        Files.createDirectories(data.log());
        seal = Seal.open(data);
        seal.affix();
        checkpoints = new Checkpoints(data);
    }

    @AfterEach
    void closeSeal() throws IOException {
        seal.close();
    }

    /** Each segment holds ten entries and is named by its first. A star marks one that is damaged. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    -1 | 0 10 20     | 0 10 20 | true
                    -1 | 0* 10 20    | ''      | false
                    -1 | 10 20       | ''      | false
                    -1 | 0 10* 20    | 0       | false
                    -1 | 0 20        | 0       | false
                    19 | 20 30       | 20 30   | true
                    18 | 20 30       | ''      | false
                    25 | 0 10* 20 30 | 20 30   | true
                    25 | 0 20 30     | 20 30   | true
                    25 | 10 20* 30   | 10      | false
                    25 | 20 30 50    | 20 30   | false
                    """)
    void whatIsLeftOfALogGoesOnFromTheCheckpoint(long checkpoint, String before, String after, boolean sound)
            throws IOException {
        if (checkpoint >= 0) {
            save(null, 1, 1, checkpoint);
        }
        for (String segment : before.split(" +", -1)) {
            writeSegment(Long.parseLong(segment.replace("*", "")), segment.endsWith("*"));
        }

        assertThat(Inspection.of(data, seal) == null).isEqualTo(sound);

        assertThat(seal.holds()).isEqualTo(sound);
        assertThat(Segment.in(data.log()).stream().map(segment -> String.valueOf(segment.first())))
                .containsExactly(after.isEmpty() ? new String[0] : after.split(" +", -1));
    }

    @Test
    void aDamagedCheckpointGivesWayToTheOneBefore() throws IOException {
        Checkpoint earlier = save(null, 1, 5, 10);
        Checkpoint later = save(earlier, 6, 9, 20);
        Files.write(tableList(later), new byte[1]);

        assertThat(Inspection.of(data, seal).resolve("1_20")).isDirectory();

        assertThat(checkpoints.latest().position()).isEqualTo(earlier.position());
        assertThat(seal.holds()).isFalse();
    }

    /** As in a checkpoint that has no checksums, or that was signed with the damage. */
    @Test
    void aListOfTablesThatIsCutShortAnywhereIsFoundOrLosesNothing() throws IOException {
        Checkpoint saved = save(save(null, 1, 5, 10), 6, 9, 20);
        List<Path> files = Folders.list(saved.folder());
        byte[] whole = Files.readAllBytes(tableList(saved));
        for (int length = 0; length < whole.length; length += 13) {
            Files.write(tableList(saved), Arrays.copyOf(whole, length));
            try {
                saved.verifyHistory();
            } catch (DamagedFileException found) {
                continue;
            }
            try (DiskHistory history = open(saved)) {
                assertThat(history.events(0, 100)).hasSize(9);
                assertThat(history.find("q9")).as("cut at %d", length).isNotNull();
            }
        }
        assertThat(Folders.list(saved.folder())).isEqualTo(files);
    }

    @Test
    void aHistoryWithAHoleIsNeverSigned() throws IOException {
        Checkpoint earlier = save(null, 1, 5, 10);

        assertThatThrownBy(() -> save(earlier, 8, 9, 20)).rootCause().hasMessageContaining("lacks event 6 of 9");

        assertThat(checkpoints.latest().position()).isEqualTo(earlier.position());
    }

    @Test
    void anOlderLogThatIsPutBackInPlaceBreaksTheSeal() throws IOException {
        writeSegment(0, false);
        seal.noteSynced(19);

        Inspection.of(data, seal);

        assertThat(seal.holds()).isFalse();
    }

    /** The last record's bytes too, and those of its length, which Ratis may pass over in silence. */
    @Test
    void aFlippedBitAnywhereInTheOpenSegmentBreaksTheSeal() throws IOException {
        Path open = openSegment();
        byte[] whole = Files.readAllBytes(open);
        for (int at = 0; at < whole.length; at += 4) {
            byte[] damaged = whole.clone();
            damaged[at] ^= (byte) (1 << (at % 8));
            Files.write(open, damaged);
            seal.noteSynced(9);
            seal.affix();

            Path aside = Inspection.of(data, seal);

            assertThat(seal.holds()).as("byte %d", at).isFalse();
            assertThat(aside.resolve(open.getFileName())).hasBinaryContent(damaged);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, false, false", "0, true, false", "2, false, false", "2, true, true"})
    void aTornWriteKeepsTheSealThoughInDoubtAfterAPowerLoss(int bytesCut, boolean powerLost, boolean inDoubt)
            throws IOException {
        Path open = openSegment();
        byte[] whole = Files.readAllBytes(open);
        Files.write(open, Arrays.copyOf(whole, whole.length - bytesCut));
        seal.noteSynced(8);
        seal.close();
        SealText text = SealText.parse(Files.readAllBytes(data.sealFile()));
        long boot = powerLost ? text.boot() + 1 : text.boot();
        Files.write(
                data.sealFile(),
                new SealText(text.state(), text.pin(), text.pinned(), text.folders(), boot, 8).bytes());
        seal = Seal.open(data);

        assertThat(Inspection.of(data, seal)).isNull();

        assertThat(seal.holds()).isTrue();
        assertThat(seal.isTorn()).isEqualTo(inDoubt);
    }

    private Path openSegment() throws IOException {
        writeSegment(0, false);
        return Files.move(data.log().resolve("log_0-9"), data.log().resolve("log_inprogress_0"));
    }

    private DiskHistory open(Checkpoint from) throws IOException {
        return new DiskHistory(data.scratch().resolve("history"), from, fault -> {});
    }

    private Checkpoint save(Checkpoint from, long firstSeq, long lastSeq, long index) throws IOException {
        try (DiskHistory history = open(from)) {
            for (long seq = firstSeq; seq <= lastSeq; seq++) {
                String id = "q" + seq;
                history.append(new Event.Admit(seq, Instant.EPOCH, id, Samples.query(id), Samples.admission(id)));
            }
            history.endBatch();
            return history.checkpoint(checkpoints, new Position(1, index), Histories.ledgerAt(lastSeq))
                    .join();
        }
    }

    private static Path tableList(Checkpoint checkpoint) {
        return checkpoint.files().stream()
                .filter(file -> file.toString().contains("MANIFEST-"))
                .findFirst()
                .orElseThrow();
    }

    private void writeSegment(long first, boolean damaged) throws IOException {
        Path file = data.log().resolve("log_" + first + "-" + (first + 9));
        try (SegmentedRaftLogOutputStream out = new SegmentedRaftLogOutputStream(
                file.toFile(), false, 1 << 20, 1024, ByteBuffer.allocateDirect(4096))) {
            for (long index = first; index < first + 10; index++) {
                out.write(LogEntryProto.newBuilder().setTerm(1).setIndex(index).build());
            }
        }
        if (damaged) {
            byte[] bytes = Files.readAllBytes(file);
            bytes[10] ^= 4;
            Files.write(file, bytes);
        }
    }
}
