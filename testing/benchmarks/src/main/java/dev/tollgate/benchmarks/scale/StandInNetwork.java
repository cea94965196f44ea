package dev.tollgate.benchmarks.scale;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.liveness.Agent;
import dev.tollgate.admission.liveness.Hub;
import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.ClockReading;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Recipient;
import dev.tollgate.server.routing.Envelope;
import dev.tollgate.server.routing.Packet;
import java.util.Arrays;
import java.util.List;

/**
 * Carries one leader's gossip and probes, and runs the hubs among its cell's sites. Other agents keep no state, so their
 * answers are worked out as the probe leaves.
 */
final class StandInNetwork {
    private static final String AGENT = "agent-";

    private final StandInCell cell;
    private final List<StandInCell> cells;
    private final StandInSettings settings;
    private final StandInEstate world;
    private final Estate estate;
    private final Hub[] agents;
    /** When the agent that is at work gets its message. */
    private long agentTime;

    StandInNetwork(StandInCell cell, List<StandInCell> cells, StandInSettings settings, StandInEstate world) {
        this.cell = cell;
        this.cells = cells;
        this.settings = settings;
        this.world = world;
        estate = world.estate;
        agents = new Hub[settings.sites];
        Arrays.setAll(agents, this::agent);
    }

    private Hub agent(int site) {
        int home = estate.cellOfSite(site);
        String name = estate.site(site).name();
        Hub.Wires wires = new Hub.Wires() {
            @Override
            public void sendToNode(String node, Message.Echo echo) {
                if (node.startsWith(AGENT)) {
                    send(site, node.substring(AGENT.length()), echo);
                    return;
                }
                StandInCell leader = cells.get(Integer.parseInt(node, 1, node.indexOf('-'), 10));
                cell.tally.count("hubs' echoes", echo.findings() == null ? 0 : 1);
                leader.agenda.post(cell.agenda, agentTime + world.delay(home, leader.index), () -> leader.hear(echo));
            }

            @Override
            public void sendAcrossLink(String neighbour, Message message) {
                send(site, neighbour, message);
            }

            @Override
            public void sendToSite(String to, Message.Probe probe) {
                send(site, to, probe);
            }

            @Override
            public void after(long micros, Runnable action) {
                cell.agenda.at(world.runsAt(site, agentTime + micros), () -> {
                    agentTime = cell.agenda.now;
                    if (world.isUp(site, agentTime)) {
                        action.run();
                    }
                });
            }
        };
        return new Hub(
                AGENT + name, name, wires, () -> new ClockReading(site, agentTime, StandInSettings.dateMs(agentTime)));
    }

    private void send(int from, String site, Message message) {
        int to = estate.siteIndex(site);
        long sentAt = agentTime;
        cell.tally.count("between agents", from == to ? 0 : 1);
        deliver(message, to, sentAt + (from == to ? 0 : world.delay(estate.cellOfSite(from), estate.cellOfSite(to))));
        agentTime = sentAt;
    }

    private void deliver(Message message, int to, long reachesHostAt) {
        long arrivesAt = world.runsAt(to, reachesHostAt);
        if (message instanceof Message.Echo
                || (message instanceof Message.Probe probe && (probe.survey() != null || probe.spokes() != null))) {
            StandInCell host = cells.get(estate.cellOfSite(to));
            host.agenda.post(cell.agenda, arrivesAt, () -> host.network.receive(message, to, host.agenda.now));
        } else {
            receive(message, to, arrivesAt);
        }
    }

    private void receive(Message message, int site, long now) {
        agentTime = now;
        if (world.isUp(site, now)) {
            agents[site].receive(message, Agent.FULLY_HEALTHY, null);
        }
    }

    void sendToSite(String site, Message.Probe probe) {
        int to = estate.siteIndex(site);
        deliver(probe, to, cell.agenda.now + world.delay(cell.index, estate.cellOfSite(to)));
        weigh("probes out", probe);
    }

    void sendToCell(int index, Message.Gossip gossip) {
        StandInCell other = cells.get(index);
        other.agenda.post(cell.agenda, cell.agenda.now + world.delay(cell.index, index), () -> {
            other.network.weigh("gossip in", gossip);
            other.hear(gossip);
        });
        weigh("gossip out", gossip);
    }

    /** Only the busiest cell's messages are encoded. */
    private void weigh(String what, Message message) {
        cell.tally.count(what, 1);
        if (cell.index == settings.busiest() && cell.agenda.now >= settings.from) {
            Packet.Header header =
                    new Packet.Header(Recipient.replica(world.config.clusterId(), "r10-0", "r10", 1), "r11-0", null);
            cell.tally.count(
                    what + " bytes", Binary.encode(new Packet(header, new Envelope.Tell(message), true)).length);
            if (message instanceof Message.Gossip gossip) {
                cell.tally.count(what + " price bytes", 8 * gossip.prices().length);
                cell.tally.count(
                        what + " lines",
                        gossip.asOwner().lent().length + gossip.asBorrower().need().length);
            }
        }
    }
}
