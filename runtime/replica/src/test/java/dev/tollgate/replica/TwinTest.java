package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Decision;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica is replaced while its old process runs on, and can still reach the others. */
class TwinTest {
    @TempDir
    Path root;

    @Test
    void aReplacedLeaderIsHeardNoMore() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, TestCell.DIRECT).startAll()) {
            List<Decision> decisions = cell.admit("a", 10);
            cell.awaitAgreement();
            int replaced = cell.leader();

            try (Replica old = cell.abandon(replaced)) {
                for (int other : new int[] {(replaced + 1) % 3, (replaced + 2) % 3}) {
                    cell.get(other).readdress(cell.config(other));
                }
                cell.start(replaced);

                TestCell.awaitTrue(() -> String.valueOf(old.obstacle()).contains("reaches another process"));
                assertThat(TestCell.ask(old, new Request.Sync())).isInstanceOf(Answer.Unavailable.class);
                cell.awaitAgreement();
                cell.assertKeeps(decisions);
            }
        }
    }

    @Test
    void aNewProcessWaitsWhileAnyReplicaStillDialsTheOldOne() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, TestCell.DIRECT).startAll()) {
            cell.awaitAgreement();
            int leader = cell.leader();
            int replaced = (leader + 1) % 3;

            try (Replica old = cell.abandon(replaced)) {
                cell.get(leader).readdress(cell.config(leader));
                cell.start(replaced);

                cell.awaitObstacle(replaced, "r" + (leader + 2) % 3 + " reaches another process");
                cell.admit("a", 10);
                assertThat(cell.get(replaced).events(0, 100)).isEmpty();
                assertThat(old.stopped()).isNotDone();
            }
        }
    }

    /** The peer that keeps the old address could not reach it while the new process started. */
    @Test
    void theOldProcessMakesNoMajorityWithAPeerThatStillDialsIt() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("a", 1);
            cell.awaitAgreement();
            int leader = cell.leader();
            int stale = (leader + 1) % 3;
            int replaced = (leader + 2) % 3;
            Relay[] withOld = {cell.proxy(stale, replaced), cell.proxy(replaced, stale)};
            cell.setCut(replaced, true);
            try (Replica old = cell.abandonBehindItsRelays(replaced)) {
                cell.get(leader).readdress(cell.config(leader));
                cell.start(replaced);
                TestCell.awaitTrue(() -> cell.get(replaced).obstacle() == null);

                cell.cutOff(List.of(stale));
                Stream.of(withOld).forEach(relay -> relay.setCut(false));

                TestCell.awaitTrue(() -> {
                    assertThat(TestCell.ask(old, new Request.Sync())).isInstanceOf(Answer.Unavailable.class);
                    assertThat(cell.ask(stale, new Request.Sync())).isInstanceOf(Answer.Unavailable.class);
                    return String.valueOf(old.obstacle()).contains("a later process has started");
                });
                cell.admit("b", 1);
            }
        }
    }
}
