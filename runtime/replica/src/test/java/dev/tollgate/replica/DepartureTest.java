package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The leader runs on in each of these, so only a handover can give the lead to another. */
@Timeout(120)
class DepartureTest {
    @TempDir
    Path root;

    @Test
    void aLeaderThatIsAboutToStopHandsOver() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            int leaving = settledLeader(cell, 3);

            cell.get(leaving).prepareToStop();

            assertThat(cell.leader()).isNotEqualTo(leaving);
            cell.stop(leaving);
            cell.admit("after", 3);
            cell.awaitAgreement();
        }
    }

    @Test
    void itPassesOverFollowersThatAreStoppingOrCutOff() throws Exception {
        try (TestCell cell = new TestCell(root, 5, TestCell.PLAIN, 0).startAll()) {
            int leaving = settledLeader(cell, 5);
            cell.setCut((leaving + 1) % 5, true);
            cell.get((leaving + 2) % 5).prepareToStop();
            cell.get((leaving + 3) % 5).prepareToStop();

            cell.get(leaving).prepareToStop();

            assertThat(cell.leader()).isEqualTo((leaving + 4) % 5);
        }
    }

    @Test
    void itServesToTheEndIfTheWholeCellIsStopping() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            int leaving = settledLeader(cell, 3);
            long term = cell.get(leaving).committed().term();
            cell.get((leaving + 1) % 3).prepareToStop();
            cell.get((leaving + 2) % 3).prepareToStop();

            cell.get(leaving).prepareToStop();

            assertThat(cell.ask(leaving, new Request.Sync())).isInstanceOf(Answer.Synced.class);
            assertThat(cell.get(leaving).committed().term()).isEqualTo(term);
        }
    }

    static int settledLeader(TestCell cell, int size) {
        cell.admit("before", 3);
        cell.awaitAgreement();
        TestCell.awaitTrue(() -> IntStream.range(0, size).mapToObj(cell::get).allMatch(DepartureTest::isFitToLead));
        return cell.leader();
    }

    private static boolean isFitToLead(Replica replica) {
        try {
            Object participant =
                    Internals.read(Internals.read(Internals.read(replica, "consensus"), "engine"), "participant");
            Method isCurrent = participant.getClass().getDeclaredMethod("isCurrent");
            isCurrent.setAccessible(true);
            return (boolean) isCurrent.invoke(participant);
        } catch (ReflectiveOperationException changed) {
            throw new LinkageError("isCurrent", changed);
        }
    }
}
