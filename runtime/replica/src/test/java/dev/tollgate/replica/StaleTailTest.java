package dev.tollgate.replica;

import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader that is cut off logs on for a while, and its successor must replace all of that. */
class StaleTailTest {
    /** Five a second, as Ratis would go back over them, takes longer than a test waits. */
    private static final int TAIL = 500;

    @TempDir
    Path root;

    @Test
    void aDeposedLeaderWithALongTailCatchesUp() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("before", 1);
            cell.awaitAgreement();
            int deposed = cell.leader();
            RaftServer.Division division = Internals.division(cell.get(deposed));

            cell.cutOff(List.of(deposed));
            TestCell.awaitTrue(() -> !division.getInfo().isLeader());
            long tailEnd = lengthen(
                    division.getRaftLog(),
                    division.getRaftLog().getLastEntryTermIndex().getTerm());
            cell.stop(deposed);
            while (cell.get(cell.leader()).committed().index() < tailEnd) {
                cell.admit("after" + cell.admitted().size() + "-", 20);
            }
            cell.cutOff(List.of());
            cell.start(deposed);

            cell.awaitAgreement();
            cell.assertKeeps(cell.admitted());
        }
    }

    /** One leader logs a tail and is deposed, the next likewise, and the first then leads again. */
    @Test
    void aTailOfALaterTermThanTheLeadersEntriesThereIsReplacedAtOnce() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("before", 1);
            cell.awaitAgreement();
            int first = cell.leader();
            int second = (first + 1) % 3;
            RaftServer.Division ofFirst = Internals.division(cell.get(first));
            long term = ofFirst.getInfo().getCurrentTerm();
            for (int replica = 0; replica < 3; replica++) {
                cell.setCut(replica, true);
            }
            TestCell.awaitTrue(() -> !ofFirst.getInfo().isLeader());
            lengthen(ofFirst.getRaftLog(), term);
            for (int replica = 0; replica < 3; replica++) {
                saveTerm(cell.get(replica), term + 1);
            }
            lengthen(Internals.division(cell.get(second)).getRaftLog(), term + 1);

            cell.cutOff(List.of(second));
            cell.admit("after", 1);
            cell.cutOff(List.of());

            cell.awaitAgreement();
            cell.assertKeeps(cell.admitted());
        }
    }

    private static void saveTerm(Replica replica, long term) throws ReflectiveOperationException {
        Object log = Internals.read(Internals.read(Internals.read(replica, "consensus"), "engine"), "log");
        Method save = log.getClass().getDeclaredMethod("saveTerm", long.class);
        save.setAccessible(true);
        save.invoke(log, term);
    }

    /** Written directly, since how much a leader logs before it steps down depends on the machine. */
    private static long lengthen(RaftLog log, long term) {
        TermIndex last = log.getLastEntryTermIndex();
        CompletableFuture<Long> written = CompletableFuture.completedFuture(last.getIndex());
        for (int entry = 1; entry <= TAIL; entry++) {
            written = log.appendEntry(LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(last.getIndex() + entry)
                    .setMetadataEntry(MetadataProto.getDefaultInstance())
                    .build());
        }
        return written.join();
    }
}
