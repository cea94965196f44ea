package dev.tollgate.cli;

import dev.tollgate.placement.Policy;
import dev.tollgate.server.http.WarmUp;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import java.util.concurrent.CancellationException;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a starting node's code compiled before a backlog needs it. A follower never runs a leader's code, so a replica
 * plays a {@link Rehearsal}. That takes only {@link IdleTime}, and ends early once real traffic has run the same code.
 */
final class JitWarmup {
    private static final Logger LOG = LoggerFactory.getLogger(JitWarmup.class);

    private static final int FORMAT_ROUNDS = 1000;

    /** About as many as a rehearsal makes in a cell. */
    static final long WARM_AFTER_DECISIONS = 6000;

    private JitWarmup() {}

    /**
     * Returns at once. The node works meanwhile, and also if the rehearsal fails.
     *
     * @param decisions how many queries this node has decided as a leader
     */
    static void start(NodeConfig config, Policy policy, LongSupplier decisions) {
        // The founding topology may be long outgrown, but every site has a node among the peers.
        int sites = (int)
                config.peers().stream().map(NodeConfig.Peer::site).distinct().count();
        Thread thread = new Thread(
                () -> rehearse(config.role(), policy, sites, IdleTime.ofThisThread()::giveWay, decisions), "rehearsal");
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((dead, cause) -> LOG.warn("The rehearsal failed: {}", cause.toString()));
        thread.start();
    }

    static void rehearse(NodeConfig.Role role, Policy policy, int sites, Runnable giveWay, LongSupplier decisions) {
        long startMs = Monotonic.millis();
        Runnable betweenSteps = () -> {
            giveWay.run();
            if (decisions.getAsLong() >= WARM_AFTER_DECISIONS) {
                throw new CancellationException();
            }
        };
        try {
            if (role == NodeConfig.Role.REPLICA) {
                Rehearsal.play(policy, sites, betweenSteps);
            }
            for (int round = 0; round < FORMAT_ROUNDS; round++) {
                WarmUp.run();
                betweenSteps.run();
            }
            LOG.info("Rehearsed for {} ms.", Monotonic.millis() - startMs);
        } catch (CancellationException warm) {
            LOG.info("Rehearsed for {} ms, until real traffic had taken over.", Monotonic.millis() - startMs);
        }
    }
}
