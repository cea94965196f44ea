package dev.tollgate.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.liveness.Agent;
import dev.tollgate.audit.Audit;
import dev.tollgate.audit.AuditReport;
import dev.tollgate.audit.EventSource;
import dev.tollgate.formats.Json;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.peer.decider.Decider;
import dev.tollgate.peer.decider.DeciderSettings;
import dev.tollgate.peer.rig.Children;
import dev.tollgate.peer.rig.EtcdCluster;
import dev.tollgate.ports.Ports;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testing.Programs;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three deciders in this JVM, and a real etcd. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DecidersIT {
    private static final int DECIDERS = 3;
    private static final int BATCH = 8;
    private static final int CORES = 100;
    private static final ClusterConfig CHARTER =
            ClusterConfig.found(new Topology(List.of(new Site("fra", "eu", 1, CORES)), List.of()));

    private final AtomicReferenceArray<Decider> deciders = new AtomicReferenceArray<>(DECIDERS);
    private volatile boolean siteAnswers = true;
    private Children children;
    private String etcd;

    @BeforeEach
    void start(@TempDir Path dir) throws Exception {
        children = new Children(dir);
        Programs.require(
                Stream.of(System.getenv("PATH").split(File.pathSeparator))
                        .anyMatch(folder -> Files.isExecutable(Path.of(folder, "etcd"))),
                "etcd");
        int port = Ports.freeRange(2);
        etcd = "127.0.0.1:" + port;
        String peers = "127.0.0.1:" + (port + 1);
        EtcdCluster.start(
                List.of(new EtcdCluster.Member("etcd", etcd, peers, peers)),
                DeciderSettings.transactionOps(BATCH, DECIDERS, 1),
                dir,
                children);
        IntStream.range(0, DECIDERS).forEach(this::startDecider);
    }

    @AfterEach
    void stop() throws IOException {
        IntStream.range(0, DECIDERS)
                .mapToObj(deciders::get)
                .flatMap(Stream::ofNullable)
                .forEach(Decider::close);
        children.close();
    }

    @Test
    void racingDecidersDoNotOverbook() throws IOException {
        List<QueryRecord> records =
                all(IntStream.range(0, 6 * CORES).mapToObj(n -> submit(n % DECIDERS, "q" + n, 600)));

        assertThat(records.stream().filter(QueryRecord::mayRun).count()).isBetween(1L, (long) CORES);
        assertThat(audit().decisions()).isEqualTo(6 * CORES);
    }

    @Test
    void anIdThatIsSentEverywhereIsDecidedOnceAndReleasedOnce() throws IOException {
        int ids = CORES / DECIDERS;
        List<QueryRecord> decided =
                all(IntStream.range(0, DECIDERS * ids).mapToObj(n -> submit(n % DECIDERS, "q" + n / DECIDERS, 600)));
        List<QueryRecord> ended = all(IntStream.range(0, DECIDERS * ids)
                .mapToObj(n -> ask(n % DECIDERS, new Request.Complete("q" + n / DECIDERS, null))));

        assertThat(decided.stream().map(QueryRecord::decision).distinct()).hasSize(ids);
        assertThat(ended).allMatch(record -> record.lease().state() == Lease.State.COMPLETED);
        assertThat(audit().events()).isEqualTo(1 + 2 * ids);
        // A node asks for the rest of a page that is full, too.
        for (long after = 0; after <= 2L * ids; after++) {
            assertThat(deciders.get(1).events(after, 0)).isEmpty();
        }
    }

    @Test
    void aSuccessorExpiresTheLeasesOfADeadDecider() throws Exception {
        QueryRecord kept = submit(0, "kept", 600).join();
        assertThat(submit(0, "dropped", 2).join().mayRun()).isTrue();
        deciders.get(0).close();
        startDecider(0);

        assertThat(Poll.until(Duration.ofSeconds(30), () -> audit().expired() == 1))
                .isTrue();
        assertThat(ask(1, new Request.Renew("kept")).join().decision()).isEqualTo(kept.decision());
        assertThat(audit().stillHeld()).isEqualTo(1);
    }

    @Test
    void aSilentSiteGetsNoWork() {
        assertThat(submit(0, "before", 600).join().mayRun()).isTrue();
        siteAnswers = false;

        assertThat(submit(0, "after", 600).join().decision())
                .isInstanceOfSatisfying(
                        Decision.Rejection.class, no -> assertThat(no.reason()).isEqualTo(Reasons.UNREACHABLE));
    }

    private void startDecider(int number) {
        DeciderSettings settings = new DeciderSettings(etcd, number, DECIDERS, BATCH, 4, 0);
        deciders.set(number, Decider.start("decider-" + number, CHARTER, settings, (site, probe) -> {
            if (siteAnswers && deciders.get(number) != null) {
                deciders.get(number)
                        .receive(new Message.Echo(probe.epoch(), probe.nonce(), site, site, Agent.FULLY_HEALTHY));
            }
        }));
    }

    private CompletableFuture<QueryRecord> submit(int decider, String id, int leaseS) {
        String json = """
                {"id": "%s", "duration_s": 60, "value": 1e12, "lease_s": %d,
                 "inputs": [{"name": "t", "sites": ["fra"], "gb": 1, "cores": 1}]}""".formatted(id, leaseS);
        return ask(decider, new Request.Submit(Json.parse(json.getBytes(UTF_8), Query.class), 10_000));
    }

    private CompletableFuture<QueryRecord> ask(int decider, Request request) {
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        deciders.get(decider).request(request, answer::complete);
        return answer.thenApply(recorded -> ((Answer.Recorded) recorded).record());
    }

    private static List<QueryRecord> all(Stream<CompletableFuture<QueryRecord>> calls) {
        return calls.toList().stream().map(CompletableFuture::join).toList();
    }

    /** Tollgate's own checker, over the history in etcd. */
    private AuditReport.Checked audit() throws IOException {
        EventSource history = new EventSource() {
            @Override
            public List<String> cells() {
                return List.of(CHARTER.cells().get(0).name());
            }

            @Override
            public List<Event> page(String cell, long after) {
                return deciders.get(1).events(after, 7);
            }
        };
        try (Audit audit = new Audit()) {
            AuditReport report = audit.finish(history, List.of());
            assertThat(report.passed()).as("%s", report.lines()).isTrue();
            return report.checked();
        }
    }
}
