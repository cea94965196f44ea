package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.admission.Request;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DamagedFileException;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Segment;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.TableProperties;

/** One replica's files are damaged, and it comes to hold the same history as the others without the operator. */
class DamageTest {
    private static final RaftTuning LONG_LOG = new RaftTuning(32 << 20, 6, Duration.ofHours(1), 16_000);
    private static final int CUT_BYTES = 200;

    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"4, MANIFEST-", "5, history.smile"})
    void aCheckpointWhoseListOfTablesOrSegmentsIsCutShortIsNotOpened(int level, String listName) throws IOException {
        try (TestCell cell =
                new TestCell(root, 3, TestCell.SMALL, 0).foundedAt(level).startAll()) {
            cell.admitUntilPurged(0, 100);
            cell.awaitAgreement();
            cell.stop(0);
            Path list = file(latest(cell, 0), listName);
            try (RandomAccessFile bytes = new RandomAccessFile(list.toFile(), "rw")) {
                bytes.setLength(CUT_BYTES);
            }

            cell.start(0);

            assertThat(list.toFile().length()).as("it is set aside").isNotEqualTo(CUT_BYTES);
            cell.awaitAgreement();
            TestCell.awaitTrue(() ->
                    List.of(cell.folder(0).toFile().list()).stream().noneMatch(name -> name.startsWith("damaged-")));
        }
    }

    @Test
    void aTableThatKeepsTheHistoryFromOpeningIsSetAside() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0)
                .foundedAt(FeatureLevel.FOUR)
                .startAll()) {
            cell.admitUntilPurged(0, 100);
            cell.awaitAgreement();
            cell.stop(0);
            assertThat(latest(cell, 0).files().stream()
                            .filter(DamageTest::damageFilter)
                            .findFirst())
                    .isPresent();

            cell.start(0);

            cell.awaitAgreement();
        }
    }

    @Test
    void aBadBlockEndsItsReplicaOnlyOnce() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0)
                .foundedAt(FeatureLevel.FOUR)
                .startAll()) {
            cell.admitUntilPurged(0, 300);
            cell.awaitAgreement();
            cell.stopAll();
            latest(cell, 0).files().stream()
                    .filter(DamageTest::beginsWithTheFirstEvent)
                    .forEach(table -> flipBit(table, 10));
            cell.start(0);
            assertThatThrownBy(() -> cell.get(0).events(0, 1)).hasRootCauseInstanceOf(RocksDBException.class);
            cell.stop(0);

            cell.start(0);

            assertThatCode(() -> cell.get(0).events(0, 1)).doesNotThrowAnyException();
            cell.start(1, 2);
            cell.awaitAgreement();
        }
    }

    @Test
    void aBadBlockInASegmentEndsItsReplicaOnlyOnce() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            cell.admitUntilPurged(0, 300);
            cell.awaitAgreement();
            cell.stopAll();
            latest(cell, 0).sharedFiles().stream()
                    .filter(file -> file.getFileName().toString().matches("1-.*events"))
                    .forEach(segment -> flipBit(segment, 200));
            cell.start(0);
            assertThatThrownBy(() -> cell.get(0).events(0, 10)).hasRootCauseInstanceOf(DamagedFileException.class);
            cell.stop(0);

            cell.start(0);

            assertThatCode(() -> cell.get(0).events(0, 10)).doesNotThrowAnyException();
            cell.start(1, 2);
            cell.awaitAgreement();
        }
    }

    private static boolean beginsWithTheFirstEvent(Path file) {
        try (Options options = new Options();
                ReadOptions reading = new ReadOptions();
                SstFileReader reader = new SstFileReader(options)) {
            reader.open(file.toString());
            try (SstFileReaderIterator cursor = reader.newIterator(reading)) {
                cursor.seekToFirst();
                return Arrays.equals(
                        cursor.key(), ByteBuffer.allocate(Long.BYTES).putLong(1).array());
            }
        } catch (RocksDBException noTable) {
            return false;
        }
    }

    /** A table's filter follows its data. False for a file that has none. */
    private static boolean damageFilter(Path file) {
        try (Options options = new Options();
                SstFileReader reader = new SstFileReader(options)) {
            reader.open(file.toString());
            TableProperties table = reader.getTableProperties();
            if (table.getFilterSize() > 0) {
                flipBit(file, table.getDataSize() + 10);
            }
            return table.getFilterSize() > 0;
        } catch (RocksDBException noTable) {
            return false;
        }
    }

    @Test
    void aLogThatHasLostItsBeginningIsFilledAgain() throws IOException {
        try (TestCell cell = new TestCell(root, 3, LONG_LOG, 0).startAll()) {
            admitUntilSegments(cell, 0, 3);
            cell.awaitAgreement();
            cell.stop(0);
            flipBit(cell.segments(0).get(0).file(), 20);

            cell.start(0);

            cell.awaitAgreement();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFollowerCatchesUpThoughTheLogThatItNeedsHasRottedAtEveryOtherReplica(boolean deleted) throws IOException {
        try (TestCell cell = new TestCell(root, 3, LONG_LOG, 0).startAll()) {
            cell.awaitAgreement();
            cell.stop(2);
            admitUntilSegments(cell, 0, 6);
            cell.awaitAgreement();
            Segment rotten = cell.segments(0).get(2);
            for (int replica = 0; replica < 2; replica++) {
                Path file = cell.segments(replica).get(2).file();
                if (deleted) {
                    Files.delete(file);
                } else {
                    flipBit(file, 4000);
                }
            }

            cell.start(2);

            cell.awaitAgreement();
            TestCell.awaitTrue(
                    () -> !rotten.file().toFile().exists() && !cell.get(0).isDamaged());
            cell.assertKeeps(cell.admitted());
        }
    }

    @Test
    void aRunningReplicaRepairsItsOpenSegment() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("q", 3);
            cell.awaitAgreement();

            flipBit(cell.openSegment(1), 20);

            TestCell.awaitTrue(() ->
                    cell.segments(1).stream().allMatch(segment -> segment.first() > 0) && latest(cell, 1) != null);
            cell.awaitAgreement();
            cell.stop(1);
            Backup.take(DataFolder.existing(cell.folder(1)), root.resolve("backup"));
        }
    }

    @ParameterizedTest
    @CsvSource({"4, OPTIONS-", "5, open-segment"})
    void inAnIdleCellTheFolderIsSoundOnceTheDamageIsCalledRepaired(int level, String name) throws IOException {
        try (TestCell cell =
                new TestCell(root, 3, TestCell.SMALL, 0).foundedAt(level).startAll()) {
            cell.admitUntilPurged(0, 100);
            cell.admitted().forEach(decision -> cell.ask(new Request.Cancel(decision.id())));
            cell.awaitAgreement();
            int follower = (cell.leader() + 1) % 3;

            damageUntilFound(cell, follower, name);
            TestCell.awaitTrue(() -> !cell.get(follower).isDamaged());

            latest(cell, follower).verify();
        }
    }

    @ParameterizedTest
    @CsvSource({"4, OPTIONS-", "5, open-segment"})
    void aLeaderWhoseDamageLastsMakesWay(int level, String name) throws IOException {
        try (TestCell cell =
                new TestCell(root, 3, TestCell.SMALL, 0).foundedAt(level).startAll()) {
            cell.admitUntilPurged(0, 100);
            cell.admitted().forEach(decision -> cell.ask(new Request.Cancel(decision.id())));
            cell.awaitAgreement();
            int leader = cell.leader();
            // Only a request for a checkpoint has this as text.
            String group =
                    DataFolder.existing(cell.folder(leader)).identity().group().toString();
            cell.proxy(leader, (leader + 1) % 3).ban(group);
            cell.proxy(leader, (leader + 2) % 3).ban(group);

            damageUntilFound(cell, leader, name);

            TestCell.awaitTrue(() -> !("r" + leader).equals(cell.get(leader).leader()));
            cell.assertKeeps(cell.admitted());
        }
    }

    /** A checkpoint that was under way may take the place of the damaged one. */
    private static void damageUntilFound(TestCell cell, int replica, String name) {
        TestCell.awaitTrue(() -> {
            Checkpoint latest = latest(cell, replica);
            if (!cell.get(replica).isDamaged() && isSound(latest)) {
                flipBit(file(latest, name), 100);
            }
            return cell.get(replica).isDamaged();
        });
    }

    private static boolean isSound(Checkpoint checkpoint) {
        try {
            checkpoint.verify();
            return true;
        } catch (IOException damaged) {
            return false;
        }
    }

    private static void admitUntilSegments(TestCell cell, int replica, int count) {
        TestCell.awaitTrue(() -> {
            cell.admit("q" + cell.admitted().size() + "-", 20);
            return cell.segments(replica).size() >= count;
        });
    }

    private static Checkpoint latest(TestCell cell, int replica) {
        try {
            return new Checkpoints(DataFolder.existing(cell.folder(replica))).latest();
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    private static Path file(Checkpoint checkpoint, String prefix) {
        return checkpoint.files().stream()
                .filter(file -> file.getFileName().toString().startsWith(prefix))
                .findFirst()
                .orElseThrow();
    }

    static void flipBit(Path file, long offset) {
        try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
            bytes.seek(offset);
            int old = bytes.read();
            bytes.seek(offset);
            bytes.write(old ^ 4);
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }
}
