package dev.tollgate.replica;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.liveness.Agent;
import java.util.function.Consumer;

/** Stands for agents that answer every probe at once. */
record HealthySites(Consumer<Message> leader) implements Replica.Network {
    @Override
    public void sendToCell(int cell, Message.Gossip gossip) {}

    @Override
    public void sendToSite(String site, Message.Probe probe) {
        leader.accept(new Message.Echo(probe.epoch(), probe.nonce(), site, site, Agent.FULLY_HEALTHY));
    }
}
