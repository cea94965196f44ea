package dev.tollgate.server.routing;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.liveness.Hub;
import dev.tollgate.admission.liveness.Scout;
import dev.tollgate.ledger.ClockReading;
import dev.tollgate.model.Estate;
import dev.tollgate.spare.sites.CellReservations;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.worker.HeldProbes;
import dev.tollgate.worker.SiteHealth;
import io.vertx.core.Vertx;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs the core's {@link Hub} in an agent's process. Any thread may call it. */
final class SiteAgent implements Hub.Wires {
    private final Vertx vertx;
    private final NodeConfig config;
    private final Switchboard switchboard;
    private final Consumer<CellReservations> reservations;

    /** Its lock also keeps the calls of the hub apart. */
    private final HeldProbes probes;

    private final Hub hub;

    /** Its calls are kept apart by the same lock. */
    private final Scout scout;

    SiteAgent(
            Vertx vertx,
            NodeConfig config,
            Switchboard switchboard,
            Supplier<Optional<SiteHealth.Count>> health,
            Consumer<CellReservations> reservations) {
        this.vertx = vertx;
        this.config = config;
        this.switchboard = switchboard;
        this.reservations = reservations;
        probes = new HeldProbes(vertx, health);
        SecureRandom dice = new SecureRandom();
        scout = new Scout(config.site(), switchboard::siteOf, this::sendToSite, dice::nextLong);
        long run = dice.nextLong();
        hub = new Hub(
                config.name(),
                config.site(),
                this,
                () -> new ClockReading(run, Monotonic.micros(), System.currentTimeMillis()));
    }

    void receive(Message message) {
        if (message instanceof Message.Probe probe) {
            probe.reports().forEach(reservations);
            synchronized (probes) {
                scout.hear(probe);
            }
        }
        probes.answer(count -> hub.receive(message, count.millicores(), count.workers()));
    }

    Request.Submit sendAhead(Request.Submit submit, int cell, Estate estate) {
        if (!Scout.mayServe(submit.query(), cell, estate)) {
            return submit;
        }
        synchronized (probes) {
            return scout.sendAhead(submit, cell, estate, Monotonic.micros());
        }
    }

    @Override
    public void sendToSite(String site, Message.Probe probe) {
        if (site.equals(config.site())) {
            receive(probe);
        } else {
            switchboard.sendToSite(site, probe);
        }
    }

    @Override
    public void sendToNode(String node, Message.Echo echo) {
        if (node.equals(config.name())) {
            receive(echo);
        } else {
            switchboard.sendToNode(node, echo);
        }
    }

    @Override
    public void sendAcrossLink(String neighbour, Message message) {
        switchboard.sendAcrossLink(neighbour, message);
    }

    @Override
    public void after(long micros, Runnable action) {
        vertx.setTimer(Math.max(1, micros / 1000), timer -> probes.answer(count -> action.run()));
    }
}
