package dev.tollgate.replica;

import static dev.tollgate.replica.Internals.read;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinesTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void entriesMoveToWiresAndDoSoAgainAfterAFollowerRestarts(boolean secure) throws Exception {
        Certificates authority = new Certificates(root.resolve("authority"));
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)) {
            for (int replica = 0; secure && replica < 3; replica++) {
                cell.security.put(replica, authority.issue(root.resolve("tls" + replica), authority));
            }
            cell.startAll().awaitAgreement();
            admitUntilOnWires(cell, "first");

            int follower = (cell.leader() + 1) % 3;
            cell.stop(follower);
            cell.admit("without", 5);
            cell.start(follower);
            cell.awaitAgreement();

            admitUntilOnWires(cell, "again");
            cell.awaitAgreement();
            cell.assertKeeps(cell.admitted());
        }
    }

    /** As when a firewall forgets a connection. The polls and heartbeats on gRPC go on, so nothing else would notice. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatASilentWireHasSwallowedIsSentAgain(boolean onlyReplies) throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.awaitAgreement();
            admitUntilOnWires(cell, "before");
            int leader = cell.leader();

            forEachRelay(cell, relay -> relay.silenceWires(!onlyReplies));
            Answer answer = cell.ask(leader, new Request.Submit(Samples.query("swallowed"), 30_000));

            assertThat(answer).isInstanceOf(Answer.Recorded.class);
            cell.awaitAgreement();
        }
    }

    @Test
    void aCellWhoseWiresNeverOpenGoesOnOverGrpc() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)) {
            forEachRelay(cell, relay -> relay.silenceWires(true));
            cell.startAll().awaitAgreement();

            cell.admit("q", 50);

            cell.awaitAgreement();
            assertThat(onWires(cell)).containsExactly(false, false);
        }
    }

    /** The old process can dial nobody, so it never learns that it has been replaced, and would go on acknowledging. */
    @Test
    void anOpenWireToAReplacedProcessIsGivenUp() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.awaitAgreement();
            admitUntilOnWires(cell, "before");
            int leader = cell.leader();
            int replaced = (leader + 1) % 3;
            cell.setMute(replaced, true);

            try (Replica old = cell.abandonBehindItsRelays(replaced)) {
                for (int other : new int[] {leader, (leader + 2) % 3}) {
                    cell.get(other).readdress(cell.config(other));
                }
                cell.start(replaced);
                cell.awaitAgreement();
                cell.admit("after", 10);
                cell.awaitAgreement();

                assertThat(old.find("after0")).isNull();
            }
        }
    }

    private static void forEachRelay(TestCell cell, Consumer<Relay> change) {
        for (int pair = 0; pair < 9; pair++) {
            change.accept(cell.proxy(pair / 3, pair % 3));
        }
    }

    private static void admitUntilOnWires(TestCell cell, String prefix) {
        TestCell.awaitTrue(() -> {
            cell.admit(prefix + cell.admitted().size() + "-", 1);
            return onWires(cell).equals(List.of(true, true));
        });
    }

    private static List<Object> onWires(TestCell cell) {
        Object log = field(field(field(cell.get(cell.leader()), "consensus"), "engine"), "log");
        return ((Map<?, ?>) field(log, "appenders"))
                .values().stream()
                        .map(appender -> field(field(appender, "lines"), "onWire"))
                        .toList();
    }

    private static Object field(Object owner, String name) {
        try {
            return read(owner, name);
        } catch (ReflectiveOperationException fault) {
            throw new LinkageError(name, fault);
        }
    }
}
