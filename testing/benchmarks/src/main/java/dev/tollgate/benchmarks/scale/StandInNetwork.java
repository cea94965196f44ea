package dev.tollgate.benchmarks.scale;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.liveness.Agent;
import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.ClockReading;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Recipient;
import dev.tollgate.server.routing.Envelope;
import dev.tollgate.server.routing.Packet;
import java.util.Arrays;
import java.util.List;

/** Carries one leader's gossip and probes. Agents keep no state, so their answers are worked out as the probe leaves. */
final class StandInNetwork {
    private final StandInCell cell;
    private final List<StandInCell> cells;
    private final StandInSettings settings;
    private final StandInEstate world;
    private final Estate estate;
    private final Agent[] agents;
    /** When the agent that is at work gets its message. */
    private long agentTime;

    StandInNetwork(StandInCell cell, List<StandInCell> cells, StandInSettings settings, StandInEstate world) {
        this.cell = cell;
        this.cells = cells;
        this.settings = settings;
        this.world = world;
        estate = world.estate;
        agents = new Agent[settings.sites];
        Arrays.setAll(agents, this::agent);
    }

    private Agent agent(int site) {
        int home = estate.cellOfSite(site);
        String name = estate.site(site).name();
        Agent.Network network = new Agent.Network() {
            @Override
            public void sendToNode(String node, Message.Echo echo) {
                cell.agenda.at(agentTime + world.delay(home, cell.index), () -> cell.hear(echo));
            }

            @Override
            public void sendAcrossLink(String neighbour, Message message) {
                long sentAt = agentTime;
                cell.tally.count("crossings", 1);
                deliver(message, neighbour, home, sentAt);
                agentTime = sentAt;
            }
        };
        return new Agent(name, network, () -> new ClockReading(site, agentTime, StandInSettings.dateMs(agentTime)));
    }

    private void deliver(Message message, String site, int fromCell, long sentAt) {
        int to = estate.siteIndex(site);
        agentTime = sentAt + world.delay(fromCell, estate.cellOfSite(to));
        if (world.isUp(to, agentTime)) {
            agents[to].receive(message, Agent.FULLY_HEALTHY);
        }
    }

    void sendToSite(String site, Message.Probe probe) {
        deliver(probe, site, cell.index, cell.agenda.now);
        weigh("probes out", probe);
    }

    void sendToCell(int index, Message.Gossip gossip) {
        StandInCell other = cells.get(index);
        other.agenda.post(cell.agenda.now + world.delay(cell.index, index), () -> {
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
