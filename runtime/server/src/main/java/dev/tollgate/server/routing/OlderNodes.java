package dev.tollgate.server.routing;

import dev.tollgate.admission.Message;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.Monotonic;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A replica from before release 0.5.0 may apply the log differently, and cannot say so. So a node of this release does not
 * start beside one, and drops what any such node sends later.
 */
final class OlderNodes {
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** By node, the highest feature level that it can run. */
    private final Map<String, Integer> levels = new ConcurrentHashMap<>();

    /** No other message of such a node says which release it runs, and none of those moves a lease or a loan. */
    static boolean sent(Packet packet) {
        Envelope envelope = packet.envelope();
        if (envelope instanceof Envelope.WhoLeads question) {
            return question.featureLevel() < FeatureLevel.OLDEST;
        } else if (envelope instanceof Envelope.Ask ask) {
            return ask.featureLevel() < FeatureLevel.OLDEST;
        }
        Packet.Header header = packet.header();
        return envelope instanceof Envelope.Tell tell
                && tell.message() instanceof Message.Gossip
                && (header == null || header.log() == null);
    }

    static String refusal(String node) {
        return node
                + " runs a release from before 0.5.0, which cannot run beside this one. Stop every replica and agent,"
                + " and then start them all on this release. See docs/upgrades.md.";
    }

    /** For a packet that came over a connection which this node opened. */
    void heard(Packet packet) {
        if (packet.envelope() instanceof Envelope.WhoLeads answer && answer.node() != null) {
            levels.put(answer.node(), answer.featureLevel());
        }
    }

    /** Waits for the answers of these replicas, each of which has been called over that connection. */
    void requireNoneAmong(Map<String, Connection<Packet>> called) throws IOException {
        long giveUpAtMs = Monotonic.millis() + WitnessCall.WAIT_MS;
        for (Map.Entry<String, Connection<Packet>> call : called.entrySet()) {
            while (!levels.containsKey(call.getKey()) && !call.getValue().closed() && Monotonic.millis() < giveUpAtMs) {
                LockSupport.parkNanos(LOOK_NANOS);
            }
            if (levels.getOrDefault(call.getKey(), FeatureLevel.OLDEST) < FeatureLevel.OLDEST) {
                throw new IOException(refusal(call.getKey()) + " This node's data is unchanged.");
            }
        }
    }
}
