package dev.tollgate.testbed.execution;

import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import dev.tollgate.worker.SiteHealth;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.jspecify.annotations.Nullable;

/** Three sites of ten cores in a row. A query reads 1 GB at a, works at c, and sends 0.1 GB back to b. */
final class Chain {
    static final long BYTES = 1_100_000;
    static final Topology TOPOLOGY = new Topology(
            Stream.of("a", "b", "c").map(name -> new Site(name, "r", 2, 5)).toList(),
            List.of(new Link("a", "b", 10, 0.02, 10), new Link("b", "c", 10, 0.02, 10)));
    static final Placement PLACEMENT = new Placement(
            List.of(new Placement.Part(0, 1, "c", List.of("a", "b", "c"), List.of("c", "b"))),
            new Placement.Reserved(Map.of(), Map.of("a>b", 1L)),
            0);

    private Chain() {}

    static TraceLine query(double cores, double durationS, double runsS) {
        Input input = new Input("", List.of("a"), 1, cores, 0.1, true, null, null);
        return new TraceLine(
                0,
                runsS,
                Query.builder("q", durationS, List.of(input))
                        .tenant("t")
                        .resultSite("b")
                        .build());
    }

    /** Plays the agent, until the workers know what they stand for. */
    static void callRoll(NodeConfig agent, @Nullable Tls tls) throws IOException, InterruptedException {
        try (EventLoops loops = new EventLoops()) {
            SiteHealth health =
                    new SiteHealth(loops, tls, () -> TOPOLOGY.sites().get(2));
            health.follow(agent);
            Assertions.assertThat(Poll.until(
                            Duration.ofSeconds(30), () -> health.count().equals(Optional.of(SiteHealth.Count.WHOLE))))
                    .isTrue();
        }
    }
}
