package dev.tollgate.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Decision;
import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.OperatorOverride;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two replicas acknowledge 100 decisions, and one of them comes back without them while the other is away. */
class OldDiskTest {
    @TempDir
    Path root;

    /** What befalls the disk of a stopped replica. */
    enum Damage {
        RESTORED,
        EMPTIED,
        TORN
    }

    @ParameterizedTest
    @EnumSource
    void theCellWaitsForTheReplicaThatHasTheRecords(Damage damage) throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            Scene scene = loseTheHundred(cell, damage);
            cell.assertNobodyLeads();
            assertThat(cell.get(scene.forgetful).obstacle()).contains("r" + scene.holder);

            cell.start(scene.holder);
            cell.assertKeeps(scene.acknowledged);
            cell.awaitAgreement();
        }
    }

    /** The override switches the rule off, so this also shows that the test above can fail. */
    @Test
    void withTheRuleOverriddenTheHundredDecisionsAreLost() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            Scene scene = loseTheHundred(cell, Damage.RESTORED);
            OperatorOverride.order(DataFolder.existing(cell.folder(scene.forgetful)), Duration.ofSeconds(30));

            cell.assertKeeps(List.of(Samples.admission("early0")));
            assertThat(scene.acknowledged)
                    .allMatch(lost -> cell.ask(new Request.Get(lost.id())) instanceof Answer.Unknown);
        }
    }

    @Test
    void aReplicaThatKnowsItsFloorElectsNobodyBelowIt() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.awaitAgreement();
            int holder = cell.leader();
            int forgetful = (holder + 1) % 3;
            int ignorant = (holder + 2) % 3;
            cell.setCut(ignorant, true);
            List<Decision> acknowledged = cell.admit("late", 100);

            // The holder answers surveys, but nothing that it sends of its own arrives.
            cell.setMute(holder, true);
            cell.stop(forgetful);
            cell.empty(forgetful);
            cell.start(forgetful);
            cell.setCut(ignorant, false);
            cell.setMute(holder, true);
            TestCell.awaitTrue(() -> cell.get(forgetful).obstacle().contains("has yet to reach"));
            cell.assertNobodyLeads();

            cell.setMute(holder, false);
            cell.assertKeeps(acknowledged);
        }
    }

    @Test
    void twoEmptyDisksOfThreeStopTheCellUntilTheOperatorDecides() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            List<Decision> decisions = cell.admit("q", 10);
            cell.awaitAgreement();
            cell.stop(0, 1, 2);
            cell.empty(0);
            cell.empty(1);
            cell.startAll();
            TestCell.awaitTrue(() -> cell.get(0).obstacle().contains("empty disks"));
            cell.assertNobodyLeads();

            OperatorOverride.order(DataFolder.existing(cell.folder(0)), Duration.ofSeconds(30));
            cell.assertKeeps(decisions);
            cell.awaitAgreement();
        }
    }

    private record Scene(int holder, int forgetful, List<Decision> acknowledged) {}

    private Scene loseTheHundred(TestCell cell, Damage damage) throws IOException {
        cell.admit("early", 5);
        cell.awaitAgreement();
        int holder = cell.leader();
        int forgetful = (holder + 1) % 3;
        int ignorant = (holder + 2) % 3;
        Backup.take(DataFolder.existing(cell.folder(forgetful)), root.resolve("backup"));
        cell.setCut(ignorant, true);
        List<Decision> acknowledged = cell.admit("late", 100);

        cell.stop(holder, forgetful);
        inflict(damage, cell, forgetful);
        cell.start(forgetful);
        cell.setCut(ignorant, false);
        return new Scene(holder, forgetful, acknowledged);
    }

    private void inflict(Damage damage, TestCell cell, int replica) throws IOException {
        if (damage == Damage.TORN) {
            tearLog(cell.openSegment(replica));
            return;
        }
        cell.empty(replica);
        if (damage == Damage.RESTORED) {
            Files.move(root.resolve("backup"), cell.folder(replica));
        }
    }

    /** Zeroes the log from the middle of a record on, as a disk does that lied about its syncs. */
    private static void tearLog(Path open) throws IOException {
        byte[] bytes = Files.readAllBytes(open);
        int record = new String(bytes, ISO_8859_1).lastIndexOf("late90");
        Arrays.fill(bytes, record, bytes.length, (byte) 0);
        Files.write(open, bytes);
    }
}
