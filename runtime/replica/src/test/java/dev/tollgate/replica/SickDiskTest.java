package dev.tollgate.replica;

import static dev.tollgate.replica.Internals.field;
import static dev.tollgate.replica.Internals.read;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.status.Problems;
import dev.tollgate.model.Problem;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replicas whose disks still work, but are slow or nearly full. */
class SickDiskTest {
    @TempDir
    Path root;

    private final AtomicInteger ids = new AtomicInteger();

    @Test
    void aLeaderWithASlowDiskHandsOverAndItsSuccessorSaysWhy() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("before", 1);
            cell.awaitAgreement();
            int slow = cell.leader();
            try (HungDisk disk = new HungDisk(cell.get(slow), Duration.ofSeconds(1))) {
                cell.admit("during", 1);
                TestCell.awaitTrue(() -> cell.leader() != slow);
                awaitProblem(cell, Problem.REPLICA_SLOW, "r" + slow + " should not lead: its disk");
                cell.admit("after", 3);
            }
            TestCell.awaitTrue(() -> cell.get(slow).ailments().isEmpty());
            cell.assertKeeps(cell.admitted());
        }
    }

    @Test
    void oneFullDiskOnlyMovesTheLeadAndTwoStopNewQueriesUntilThereIsRoom() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("held", 1);
            int first = cell.leader();
            setFreePercent(cell.get(first), 1);
            TestCell.awaitTrue(() -> cell.leader() != first);
            awaitProblem(cell, Problem.DISK_FULL, "r" + first);
            cell.admit("one-full", 3);

            int second = (first + 1) % 3;
            setFreePercent(cell.get(second), 1);
            awaitProblem(cell, Problem.CELL_OUT_OF_DISK, "takes no new queries");
            TestCell.awaitTrue(() -> submit(cell, "new" + ids.incrementAndGet()).equals(Answer.OUT_OF_DISK));
            for (Answer answer : List.of(
                    submit(cell, "held0"),
                    cell.ask(new Request.Renew("held0")),
                    cell.ask(new Request.Complete("held0", null)))) {
                assertThat(answer).isInstanceOf(Answer.Recorded.class);
            }
            String refused = "new" + ids.get();
            assertThat(cell.ask(new Request.Renew(refused))).isEqualTo(new Answer.Unknown(refused));

            setFreePercent(cell.get(second), 50);
            TestCell.awaitTrue(() -> submit(cell, refused) instanceof Answer.Recorded);
            cell.assertKeeps(cell.admitted());
        }
    }

    private static Answer submit(TestCell cell, String id) {
        return cell.ask(new Request.Submit(Samples.query(id), 10_000));
    }

    private static void awaitProblem(TestCell cell, String kind, String words) {
        TestCell.awaitTrue(() -> {
            int leader = cell.leader();
            return cell.ask(leader, new Request.Report()) instanceof Answer.Reported reported
                    && Problems.seenBy(cell.get(leader).ledger().estate(), reported.report()).stream()
                            .anyMatch(one ->
                                    one.kind().equals(kind) && one.message().contains(words));
        });
    }

    private static void setFreePercent(Replica replica, long percent) throws ReflectiveOperationException {
        Object sensors = read(read(read(read(replica, "consensus"), "engine"), "participant"), "sensors");
        field(sensors, "folder").set(sensors, new File("") {
            private static final long serialVersionUID = 1;

            @Override
            public long getUsableSpace() {
                return percent;
            }

            @Override
            public long getTotalSpace() {
                return 100;
            }
        });
    }
}
