package dev.tollgate.cli;

import static dev.tollgate.client.BlockingClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.audit.Audit;
import dev.tollgate.audit.AuditReport;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.LiveHistory;
import dev.tollgate.deploy.Target;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Java client's group of leases on real nodes, through a leader's loss, under the audit. */
@Timeout(400)
class LeaseGroupsIT {
    private static final Duration PATIENCE = Duration.ofSeconds(150);
    private static final Pattern ADDED = Pattern.compile("group_leases_total\\{change=\"added\"} (.*)");

    private final Queue<Exchange> record = new ConcurrentLinkedQueue<>();

    @Test
    void onlyWhatTheHolderKeepsOutlivesItsLease(@TempDir Path folder) throws Exception {
        Options options = Options.of(TwoRegions.TOPOLOGY).withCells(1).withWan(false);
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), options);
                Audit audit = new Audit()) {
            ClientOptions nodes = ClientOptions.of(Target.urls(Target.of(cluster.nodes())));
            try (TollgateClient client = TollgateClient.connect(nodes.withRecorder(record::add))) {
                hold(client, cluster);
            }
            record.forEach(audit.recorder("holder"));
            try (TollgateClient reader = TollgateClient.connect(nodes)) {
                AuditReport report = audit.finish(new LiveHistory(reader), List.of());
                assertThat(report.passed()).as(report.lines().toString()).isTrue();
            }
        }
    }

    private static void hold(TollgateClient client, LocalCluster cluster) throws Exception {
        var asked =
                IntStream.range(0, 12).mapToObj(n -> client.reserve(query(n))).toList();
        List<Reservation> held = asked.stream().map(one -> await(one)).toList();
        Reservation forgotten = held.get(0);
        Reservation cancelled = held.get(1);
        List<URI> nodes = Target.urls(Target.of(cluster.nodes()));
        Poll.await(PATIENCE, () -> addedToGroups(nodes) >= held.size());

        forgotten.abandon();
        await(client.cancel(cancelled.id()));
        cluster.kill(await(client.capacity()).cells().get(0).leader());

        assertThat(await(cancelled.lost())).contains("cancelled");
        Poll.await(
                PATIENCE,
                () -> await(client.get(forgotten.id())).record().lease().state() == Lease.State.EXPIRED);
        assertThat(held.subList(2, held.size())).allMatch(Reservation::mayRun);
    }

    private static double addedToGroups(List<URI> nodes) throws IOException {
        double added = 0;
        for (URI node : nodes) {
            try (InputStream page = node.resolve("/metrics").toURL().openStream()) {
                Matcher count = ADDED.matcher(new String(page.readAllBytes(), StandardCharsets.UTF_8));
                added += count.find() ? Double.parseDouble(count.group(1)) : 0;
            }
        }
        return added;
    }

    private static Query query(int number) {
        return Query.of("member" + number + "@a", 600, List.of(Input.of(List.of("a"), 0.1, 0.1)))
                .withMaxWaitS(120);
    }
}
