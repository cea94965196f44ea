package dev.tollgate.cli;

import dev.tollgate.placement.Policy;
import dev.tollgate.server.http.WarmUp;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a starting node's code compiled before a backlog needs it. A follower never runs a leader's code, so a replica
 * plays a {@link Rehearsal}.
 */
final class JitWarmup {
    private static final Logger LOG = LoggerFactory.getLogger(JitWarmup.class);

    private static final int FORMAT_ROUNDS = 1000;

    private JitWarmup() {}

    /** Returns at once. The node works meanwhile, and also if the rehearsal fails. */
    static void start(NodeConfig config, Policy policy) {
        Thread thread = new Thread(() -> rehearse(config, policy), "rehearsal");
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((dead, cause) -> LOG.warn("The rehearsal failed: {}", cause.toString()));
        thread.start();
    }

    private static void rehearse(NodeConfig config, Policy policy) {
        long startMs = Monotonic.millis();
        if (config.role() == NodeConfig.Role.REPLICA) {
            // The founding topology may be long outgrown, but every site has a node among the peers.
            Rehearsal.play(policy, (int) config.peers().stream()
                    .map(NodeConfig.Peer::site)
                    .distinct()
                    .count());
        }
        for (int round = 0; round < FORMAT_ROUNDS; round++) {
            WarmUp.run();
        }
        LOG.info("Rehearsed for {} ms.", Monotonic.millis() - startMs);
    }
}
