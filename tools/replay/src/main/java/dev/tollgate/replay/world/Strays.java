package dev.tollgate.replay.world;

import dev.tollgate.admission.Message;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Recipient;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;

/**
 * Gives copies of messages to other nodes than their recipients, as when an address has passed to another node and the
 * sender's configuration is old. That node checks the recipient as a real one does.
 */
public final class Strays {
    private static final long DELAY = Scheduler.MILLISECOND;

    private final World world;
    private BooleanSupplier goesAstray = () -> false;
    private IntUnaryOperator pickBelow = choices -> 0;
    private long dropped;

    Strays(World world) {
        this.world = world;
    }

    /** {@code goesAstray} is asked for each message, and {@code pickBelow} chooses the cell or site that gets it. */
    public void set(BooleanSupplier goesAstray, IntUnaryOperator pickBelow) {
        this.goesAstray = goesAstray;
        this.pickBelow = pickBelow;
    }

    /** How many have reached a wrong node, and been dropped there. */
    public long dropped() {
        return dropped;
    }

    void sentToLeader(LeaderProcess recipient, Message message) {
        if (goesAstray.getAsBoolean()) {
            LeaderProcess other =
                    world.group(pickBelow.applyAsInt(world.groups().size())).leader();
            deliver(addressOf(recipient), addressOf(other), () -> other.receive(message));
        }
    }

    void sentToAgent(int site, Message message) {
        if (goesAstray.getAsBoolean()) {
            Estate estate = world.network().estate();
            int other = pickBelow.applyAsInt(estate.siteCount());
            if (!world.network().isDown(other)) {
                deliver(agentAt(site), agentAt(other), () -> world.deliverToAgent(other, message));
            }
        }
    }

    private void deliver(Recipient to, Recipient receiver, Runnable delivery) {
        if (to.equals(receiver)) {
            return;
        }
        if (world.tampering().accepts(to, receiver)) {
            world.scheduler().after(DELAY, delivery);
        } else {
            dropped++;
        }
    }

    private Recipient addressOf(LeaderProcess leader) {
        return Recipient.replica(null, leader.node(), world.group(leader.cell()).name(), Recipient.UNKNOWN_GENERATION);
    }

    private Recipient agentAt(int site) {
        String name = world.network().estate().site(site).name();
        return Recipient.atSite(null, name + "-agent", name);
    }
}
