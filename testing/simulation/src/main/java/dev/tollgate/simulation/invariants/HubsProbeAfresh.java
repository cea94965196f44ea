package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Message;
import dev.tollgate.model.Estate;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Scheduler;
import java.util.HashMap;
import java.util.Map;

/**
 * {@link NoGuessing} believes a hub. This holds its findings against the network, which must have carried to each site, and
 * over each link, a probe that a hub sent after the leader had sent its survey.
 */
public final class HubsProbeAfresh implements Invariant {
    private record Sender(String node, long epoch, long nonce) {
        static Sender of(Message.Probe probe) {
            return new Sender(probe.replyTo(), probe.epoch(), probe.nonce());
        }
    }

    private record Survey(LeaderProcess leader, long nonce) {}

    private record Hop(String from, String to) {}

    private final Estate built;
    private final Scheduler scheduler;
    private final Map<Survey, Long> surveysSentAt = new HashMap<>();
    private final Map<Sender, Long> roundsSentAt = new HashMap<>();

    /** When the latest of the rounds that have passed there was sent. */
    private final Map<Hop, Long> latest = new HashMap<>();

    HubsProbeAfresh(Estate built, Scheduler scheduler) {
        this.built = built;
        this.scheduler = scheduler;
    }

    @Override
    public void probed(LeaderProcess leader, Message.Probe probe) {
        if (probe.survey() != null) {
            surveysSentAt.put(new Survey(leader, probe.nonce()), scheduler.now());
        }
    }

    @Override
    public void hubProbed(Message.Probe probe) {
        roundsSentAt.putIfAbsent(Sender.of(probe), scheduler.now());
    }

    @Override
    public void probeArrived(int site, Message.Probe probe) {
        tourCrossed(site, site, probe);
    }

    @Override
    public void tourCrossed(int from, int to, Message.Probe probe) {
        Long sentAt = roundsSentAt.isEmpty() ? null : roundsSentAt.get(Sender.of(probe));
        if (sentAt != null) {
            latest.merge(new Hop(built.site(from).name(), built.site(to).name()), sentAt, Math::max);
        }
    }

    @Override
    public void received(LeaderProcess leader, Message message) {
        if (message instanceof Message.Echo echo && echo.findings() != null && echo.epoch() == leader.epoch()) {
            long askedAt = surveysSentAt.getOrDefault(new Survey(leader, echo.nonce()), Scheduler.NEVER);
            for (Message.Finding finding : echo.findings()) {
                String site = finding.visit().site();
                require(new Hop(site, site), askedAt);
                finding.reached().forEach(neighbour -> require(new Hop(site, neighbour), askedAt));
            }
        }
    }

    private void require(Hop hop, long askedAt) {
        if (latest.getOrDefault(hop, -1L) < askedAt) {
            throw new Violation(this, "a hub vouches for " + hop + ", which no probe has passed since it was asked");
        }
    }
}
