package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.Decision;
import dev.tollgate.testbed.cluster.Lifetime;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.cluster.SlowDisks;
import dev.tollgate.testbed.cluster.Starver;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A leader that still answers, but slowly, gives way. It needs gcc. */
@Timeout(300)
@EnabledOnOs(OS.LINUX)
class SickLeaderIT {
    @Test
    void aLeaderWhoseDiskHangsHandsOverAndSoDoesAStarvedOne(@TempDir Path folder) throws Exception {
        Options options = Options.of(Launch.THREE_SITES).withCells(1).withWan(false);
        try (LocalCluster cluster = LocalCluster.prepare(folder, options, Lifetime.ATTACHED)) {
            SlowDisks disks = new SlowDisks(cluster);
            disks.install();
            cluster.start(line -> {});
            ClientOptions agent =
                    ClientOptions.of(cluster.nodes().node("a-agent-1").url());
            try (BlockingClient client = TollgateClient.connect(agent.withPatience(Duration.ofMinutes(2)))
                    .blocking()) {
                Decision first = client.submit(Launch.queryFrom("c", "first@a")).decision();

                String hung = leader(client);
                disks.slow(hung, SlowDisks.HUNG);
                Decision second =
                        client.submit(Launch.queryFrom("c", "second@a")).decision();
                String starved = leader(client);
                assertThat(starved).isNotEqualTo(hung);
                disks.repair(hung);

                Starver starver = new Starver(cluster.nodes().node(starved));
                while (leader(client).equals(starved)) {
                    Thread.sleep(200);
                }
                starver.end();
                assertThat(client.submit(Launch.queryFrom("c", "first@a")).decision())
                        .isEqualTo(first);
                assertThat(client.submit(Launch.queryFrom("c", "second@a")).decision())
                        .isEqualTo(second);
            }
        }
    }

    private static String leader(BlockingClient client) throws InterruptedException {
        String leader;
        while ((leader = client.capacity().cells().get(0).leader()) == null) {
            Thread.sleep(200);
        }
        return leader;
    }
}
