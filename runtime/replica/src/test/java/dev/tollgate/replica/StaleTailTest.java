package dev.tollgate.replica;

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
            long tailEnd = lengthen(division.getRaftLog());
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

    /** Written directly, since how much a leader logs before it steps down depends on the machine. */
    private static long lengthen(RaftLog log) {
        TermIndex last = log.getLastEntryTermIndex();
        CompletableFuture<Long> written = CompletableFuture.completedFuture(last.getIndex());
        for (int entry = 1; entry <= TAIL; entry++) {
            written = log.appendEntry(LogEntryProto.newBuilder()
                    .setTerm(last.getTerm())
                    .setIndex(last.getIndex() + entry)
                    .setMetadataEntry(MetadataProto.getDefaultInstance())
                    .build());
        }
        return written.join();
    }
}
