package dev.tollgate.server.spare;

import dev.tollgate.model.Estate;
import dev.tollgate.server.routing.Switchboard;
import dev.tollgate.spare.sites.CellReservations;
import dev.tollgate.spare.sites.Deposits;
import dev.tollgate.spare.sites.SiteSpare;
import dev.tollgate.spare.sites.SpareMessage;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.worker.SiteHealth;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Shares out the spare of an agent's site. Any thread may call it. */
public final class AgentSpare {
    /** As of one moment. Only the agent that serves has figures {@code inUse}, so a sum over agents counts each once. */
    public record Figures(boolean serves, int claims, Map<String, Double> inUse) {}

    private static final int BYTES_PER_SHARE = 400;
    private static final int MOST_SHARES =
            (int) Math.min(200_000, Runtime.getRuntime().maxMemory() / 8 / BYTES_PER_SHARE);

    private final SpareThread thread;
    private final SiteSpare site;
    private final Deposits deposits = new Deposits(MOST_SHARES);

    public AgentSpare(
            NodeConfig config,
            SpareThread thread,
            Switchboard switchboard,
            SpareNotes notes,
            Supplier<Optional<SiteHealth.Count>> health,
            Supplier<Estate> estate) {
        this.thread = thread;
        site = new SiteSpare(config.name(), config.site(), MOST_SHARES);
        site.useNotes(notes::add);
        follow(config);
        thread.everyTick(now -> {
            site.useTenants(estate.get().tenants());
            OptionalLong healthyMillicores = health.get().stream()
                    .mapToLong(SiteHealth.Count::millicores)
                    .findAny();
            SpareMessage.Heartbeat beat = site.tick(healthyMillicores, now);
            if (beat != null) {
                switchboard.sendToOtherAgents(config.site(), beat);
            }
        });
    }

    public void follow(NodeConfig config) {
        List<String> siblings = config.peers().stream()
                .filter(peer ->
                        peer.role() == NodeConfig.Role.AGENT && peer.site().equals(config.site()))
                .map(NodeConfig.Peer::name)
                .filter(name -> !name.equals(config.name()))
                .toList();
        thread.run(now -> site.useSiblings(siblings));
    }

    /** Reservations are never dropped for claims, since they are what protects the floors. */
    public void hear(CellReservations report) {
        thread.run(now -> site.hear(report, now));
    }

    public void hear(SpareMessage message, Consumer<SpareMessage> back) {
        if (message instanceof SpareMessage.Heartbeat beat) {
            thread.run(now -> site.hear(beat, now));
        } else if (message instanceof SpareMessage.Deposit deposit) {
            thread.offer(deposit.terms().size(), now -> deposit.terms().forEach(terms -> deposits.keep(terms, now)));
        } else if (message instanceof SpareMessage.Sought sought) {
            thread.offer(1, now -> {
                SpareMessage.Terms terms = deposits.find(sought.id(), now);
                if (terms != null) {
                    back.accept(new SpareMessage.Found(terms));
                }
            });
        } else if (message instanceof SpareMessage.Claims claims) {
            queue(claims, back);
        }
    }

    /** Rigid work that has no answer is stopped for good, where other work only slows. So it never waits behind the rest. */
    private void queue(SpareMessage.Claims claims, Consumer<SpareMessage> back) {
        long arrivedAt = Monotonic.micros();
        Function<SpareMessage.Claims, LongConsumer> answering = some -> now -> {
            SpareMessage.Offers offers = site.hear(some, arrivedAt, now);
            if (offers != null) {
                back.accept(offers);
            }
        };
        SpareMessage.Claims first = claims.ofRunningRigidWork();
        if (!first.claims().isEmpty()) {
            thread.offerFirst(first.claims().size(), answering.apply(first));
        }
        SpareMessage.Claims rest = first.claims().isEmpty() ? claims : claims.withoutRunningRigidWork();
        thread.offer(1 + rest.claims().size(), answering.apply(rest));
    }

    /** Hands all that it has granted to the node's notes. */
    public void tellAll() {
        thread.run(site::tellAll);
    }

    public CompletableFuture<Figures> figures() {
        CompletableFuture<Figures> figures = new CompletableFuture<>();
        boolean taken = thread.run(now -> figures.complete(
                new Figures(site.serves(now), site.claims(), site.serves(now) ? site.inUse() : Map.of())));
        return taken ? figures : CompletableFuture.completedFuture(new Figures(false, 0, Map.of()));
    }
}
