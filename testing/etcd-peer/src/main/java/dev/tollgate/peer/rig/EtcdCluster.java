package dev.tollgate.peer.rig;

import dev.tollgate.peer.store.Etcd;
import dev.tollgate.testbed.cluster.Poll;
import io.etcd.jetcd.api.StatusResponse;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** Starts the {@code etcd} that is on the PATH. It syncs every commit to disk, as Tollgate's replicas do. */
public final class EtcdCluster {
    /**
     * One member's addresses.
     *
     * @param peersDial where the other members reach {@code peers}
     */
    public record Member(String name, String clients, String peers, String peersDial) {}

    private static final Duration START_LIMIT = Duration.ofSeconds(60);

    private EtcdCluster() {}

    /** Returns once the first member leads. */
    public static void start(List<Member> members, int maxTransactionOps, Path data, Children children)
            throws IOException, InterruptedException {
        for (Member member : members) {
            children.start(member.name(), command(member, members, maxTransactionOps, data));
        }
        boolean led = Poll.until(START_LIMIT, () -> {
            children.requireAllRunning();
            return firstLeads(members);
        });
        if (!led) {
            throw new IOException(
                    "etcd did not start. See " + children.log(members.get(0).name()));
        }
    }

    private static ProcessBuilder command(Member member, List<Member> members, int maxTransactionOps, Path data) {
        ProcessBuilder command = new ProcessBuilder(
                "etcd",
                "--name=" + member.name(),
                "--data-dir=" + data.resolve(member.name()),
                "--listen-client-urls=http://" + member.clients(),
                "--advertise-client-urls=http://" + member.clients(),
                "--listen-peer-urls=http://" + member.peers(),
                "--initial-advertise-peer-urls=http://" + member.peersDial(),
                "--initial-cluster="
                        + members.stream()
                                .map(one -> one.name() + "=http://" + one.peersDial())
                                .collect(Collectors.joining(",")),
                "--election-timeout=3000",
                "--pre-vote",
                "--max-txn-ops=" + maxTransactionOps,
                "--max-request-bytes=" + (10 << 20),
                "--quota-backend-bytes=" + (8L << 30),
                "--logger=zap",
                "--log-level=error",
                "--experimental-backend-bbolt-freelist-type=map");
        // Memory is plentiful, and the collector would otherwise take much of etcd's time.
        command.environment().putIfAbsent("GOGC", "400");
        return command;
    }

    private static boolean firstLeads(List<Member> members) {
        try (Etcd first = new Etcd(members.get(0).clients())) {
            StatusResponse status = first.status();
            long wanted = status.getHeader().getMemberId();
            if (status.getLeader() != wanted) {
                members.stream().skip(1).forEach(member -> handOver(member, wanted));
            }
            return status.getLeader() == wanted;
        } catch (StatusRuntimeException starting) {
            return false;
        }
    }

    private static void handOver(Member member, long wanted) {
        try (Etcd etcd = new Etcd(member.clients())) {
            StatusResponse status = etcd.status();
            if (status.getLeader() == status.getHeader().getMemberId()) {
                etcd.handLeadershipTo(wanted);
            }
        }
    }
}
