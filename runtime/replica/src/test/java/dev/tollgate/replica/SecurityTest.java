package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Decision;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityTest {
    @TempDir
    Path root;

    @Test
    void aStrangerIsShutOutUntilItsCertificateIsReplaced() throws Exception {
        Certificates authority = new Certificates(root.resolve("authority"));
        Certificates other = new Certificates(root.resolve("other"));
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)) {
            for (int replica = 0; replica < 3; replica++) {
                cell.security.put(replica, authority.issue(root.resolve("tls" + replica), authority));
            }
            cell.startAll().awaitAgreement();
            int stranger = (cell.leader() + 1) % 3;
            cell.stop(stranger);
            other.issue(root.resolve("tls" + stranger), authority);
            cell.start(stranger);
            List<Decision> decisions = cell.admit("q", 10);
            TestCell.awaitTrue(() -> cell.get(stranger).obstacle().contains("fails with"));
            assertThat(cell.get(stranger).events(0, 100)).isEmpty();

            authority.issue(root.resolve("tls" + stranger), authority);
            cell.awaitAgreement();
            cell.assertKeeps(decisions);
        }
    }

    @Test
    void aCertificateOfAnotherHostIsNamedAtBothEnds() throws Exception {
        Certificates authority = new Certificates(root.resolve("authority"));
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)) {
            for (int replica = 0; replica < 3; replica++) {
                String host = replica == 2 ? "127.0.0.9" : "127.0.0.1";
                cell.security.put(replica, authority.issue(root.resolve("tls" + replica), authority, host));
            }
            cell.startAll();

            cell.awaitObstacle(0, "r2 fails with: its certificate was refused");
            cell.awaitObstacle(2, "cannot dial this replica, since its certificate was refused");
            assertThat(cell.get(2).obstacle()).contains("127.0.0.1");
        }
    }
}
