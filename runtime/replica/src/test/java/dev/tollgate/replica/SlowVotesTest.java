package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowVotesTest {
    /** Longer than a first election may take. */
    private static final long VOTE_MS = 1700;

    @TempDir
    Path root;

    @Test
    void replicasThatAreSlowToStoreAVoteStillElectALeader() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("before", 1);
            cell.awaitAgreement();
            int leader = cell.leader();
            slowDownVotes(cell.get((leader + 1) % 3));
            slowDownVotes(cell.get((leader + 2) % 3));

            cell.stop(leader);

            assertThat(cell.leader()).isNotEqualTo(leader);
            cell.admit("after", 1);
            cell.assertKeeps(cell.admitted());
        }
    }

    /** A candidate's vote for itself stays quick, since it would only make the test longer. */
    private static void slowDownVotes(Replica replica) throws Exception {
        RaftServer.Division division = Internals.division(replica);
        Object state = Internals.read(division, "state");
        Object log = division.getRaftLog();
        Object storage = Internals.read(log, "storage");
        Object slow = Proxy.newProxyInstance(
                RaftStorage.class.getClassLoader(), new Class<?>[] {RaftStorage.class}, (proxy, method, arguments) -> {
                    Object votedFor = Internals.read(state, "votedFor");
                    if (method.getName().equals("getMetadataFile")
                            && votedFor != null
                            && !votedFor.equals(division.getId())) {
                        Thread.sleep(VOTE_MS);
                    }
                    return method.invoke(storage, arguments);
                });
        Internals.field(log, "storage").set(log, slow);
    }
}
