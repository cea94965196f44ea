package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Message;
import dev.tollgate.model.Estate;
import dev.tollgate.replay.world.LeaderProcess;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * {@link NoGuessing} believes an echo. This holds a tour's echo against the network, which must have carried that round's
 * probe over each link that the echo vouches for, and so from and to each of its sites.
 */
public final class ToursAreWalked implements Invariant {
    private record Hop(String replyTo, long epoch, long nonce, String from, String to) {}

    private final Estate built;
    private final Map<LeaderProcess, String> nodes = new HashMap<>();
    private final Set<Hop> walked = new HashSet<>();

    ToursAreWalked(Estate built) {
        this.built = built;
    }

    @Override
    public void probed(LeaderProcess leader, Message.Probe probe) {
        nodes.put(leader, probe.replyTo());
    }

    @Override
    public void tourCrossed(int from, int to, Message.Probe probe) {
        walked.add(new Hop(
                probe.replyTo(),
                probe.epoch(),
                probe.nonce(),
                built.site(from).name(),
                built.site(to).name()));
    }

    @Override
    public void received(LeaderProcess leader, Message message) {
        if (message instanceof Message.Echo echo && echo.behind() != null && echo.epoch() == leader.epoch()) {
            List<Message.Visit> tour = echo.behind();
            for (int stop = 0; stop < tour.size(); stop++) {
                String next = stop + 1 < tour.size() ? tour.get(stop + 1).site() : echo.to();
                Hop hop = new Hop(
                        nodes.getOrDefault(leader, ""),
                        echo.epoch(),
                        echo.nonce(),
                        tour.get(stop).site(),
                        next);
                if (!walked.contains(hop)) {
                    throw new Violation(this, "an echo vouches for " + hop + ", which no probe has passed");
                }
            }
        }
    }
}
