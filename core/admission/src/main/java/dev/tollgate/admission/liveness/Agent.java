package dev.tollgate.admission.liveness;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.admission.Message;
import dev.tollgate.ledger.ClockReading;
import dev.tollgate.model.LiveWorkers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a site does with a probe. It keeps no state, and only reads its clock. */
public final class Agent {
    /** How an agent's messages leave. */
    public interface Network {
        void sendToNode(String node, Message.Echo echo);

        /** A crossing, or a probe on its tour. It goes over the direct link to that site, or not at all. */
        void sendAcrossLink(String neighbour, Message message);
    }

    /** The health of a site that has no workers to watch. */
    public static final long FULLY_HEALTHY = Long.MAX_VALUE;

    private final String site;
    private final Network network;
    private final Supplier<ClockReading> clock;

    public Agent(String site, Network network, Supplier<ClockReading> clock) {
        this.clock = clock;
        this.site = site;
        this.network = network;
    }

    public void receive(Message message, long healthyMillicores) {
        receive(message, healthyMillicores, null);
    }

    public void receive(Message message, long healthyMillicores, @Nullable LiveWorkers workers) {
        if (message instanceof Message.Probe probe) {
            answerOrPassOn(probe, new Message.Visit(site, healthyMillicores, clock.get(), workers));
            Message.Crossing crossing =
                    new Message.Crossing(probe.replyTo(), probe.epoch(), probe.nonce(), site, probe.ticket());
            probe.neighbours().forEach(neighbour -> network.sendAcrossLink(neighbour, crossing));
        } else if (message instanceof Message.Crossing crossing) {
            network.sendToNode(
                    crossing.replyTo(),
                    new Message.Echo(
                            crossing.epoch(),
                            crossing.nonce(),
                            crossing.from(),
                            site,
                            healthyMillicores,
                            clock.get(),
                            null,
                            null,
                            null,
                            crossing.ticket()));
        }
    }

    private void answerOrPassOn(Message.Probe probe, Message.Visit here) {
        List<Message.Stop> onward = probe.onward();
        if (onward == null || onward.isEmpty()) {
            network.sendToNode(probe.replyTo(), probe.echo(here, null));
            return;
        }
        List<Message.Visit> behind = new ArrayList<>(requireNonNullElse(probe.behind(), List.of()));
        behind.add(here);
        Message.Stop next = onward.get(0);
        network.sendAcrossLink(
                next.site(),
                new Message.Probe(
                        probe.replyTo(),
                        probe.epoch(),
                        probe.nonce(),
                        next.neighbours(),
                        next.reservations(),
                        onward.subList(1, onward.size()),
                        behind,
                        null,
                        null));
    }
}
