package dev.tollgate.admission.liveness;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.ClockReading;
import dev.tollgate.model.LiveWorkers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Agent} that also probes the sites and links around it for leaders, so that one crossing of a link serves every
 * cell. A survey is answered only from a round that began after it came, so each proof is still later than the leader's probe.
 * All that it keeps may be lost at any time. Calls must not overlap, but the wires may call back into it.
 */
public final class Hub {
    /** The rest of a round may be lost or held up, so leaders are then told what has come so far. */
    private static final long ROUND_PATIENCE = 20 * Timeline.MILLISECOND;

    /** A round begins at once when it has so many surveys. */
    private static final int MOST_SURVEYS = 256;

    /** Of the rounds that have not come back whole, only so many of the latest are remembered. */
    private static final int MOST_ROUNDS = 128;

    /** How a hub's messages leave. */
    public interface Wires extends Agent.Network {
        /** To an agent of that site, which may be this one. */
        void sendToSite(String site, Message.Probe probe);

        void after(long micros, Runnable action);
    }

    /** A leader's probe, and how the hub's own site was when that came. */
    private record Asker(Message.Probe probe, List<Message.Stop> stops, boolean isUrgent, Message.Visit here) {
        /** A leader that does not wait for others is spared the way back through the hub too. */
        Message.@Nullable Reader reader() {
            return isUrgent ? new Message.Reader(probe.replyTo(), probe.epoch(), probe.nonce()) : null;
        }
    }

    private record Link(String from, String to) {}

    private static final class Round {
        /** Those that have not had all their findings. */
        final List<Asker> askers = new ArrayList<>();

        final Map<String, Message.Visit> visits = new HashMap<>();
        final Set<Link> crossed = new HashSet<>();
        long beginsBy = Timeline.NEVER;
        boolean mayFan;

        boolean covers(Asker asker) {
            for (Message.Stop stop : asker.stops) {
                if (!visits.containsKey(stop.site())) {
                    return false;
                }
                for (String neighbour : stop.neighbours()) {
                    if (!crossed.contains(new Link(stop.site(), neighbour))) {
                        return false;
                    }
                }
            }
            return true;
        }
    }

    private final String node;
    private final String site;
    private final Wires wires;
    private final Supplier<ClockReading> clock;
    private final Agent agent;
    private final Gatherer gatherer;
    private final Map<Long, Round> out = new HashMap<>();

    /** It stands for the epoch in this hub's probes, so that no echo from before a restart counts. */
    private final long run;

    private Round next = new Round();
    private long rounds;

    public Hub(String node, String site, Wires wires, Supplier<ClockReading> clock) {
        this.node = node;
        this.site = site;
        this.wires = wires;
        this.clock = clock;
        run = clock.get().clock();
        agent = new Agent(site, wires, clock);
        gatherer = new Gatherer(wires);
    }

    public void receive(Message message, long healthyMillicores, @Nullable LiveWorkers workers) {
        if (message instanceof Message.Probe probe && probe.survey() != null) {
            take(probe, probe.survey(), new Message.Visit(site, healthyMillicores, clock.get(), workers));
        } else if (message instanceof Message.Probe probe && probe.spokes() != null) {
            gatherer.receive(probe, probe.spokes(), new Message.Visit(site, healthyMillicores, clock.get(), workers));
        } else if (message instanceof Message.Echo echo) {
            hear(echo);
        } else {
            agent.receive(message, healthyMillicores, workers);
        }
    }

    private void take(Message.Probe probe, Message.Survey survey, Message.Visit here) {
        Round round = next;
        round.askers.add(new Asker(probe, survey.stops(), survey.patience() <= 0, here));
        round.mayFan |= Boolean.TRUE.equals(survey.mayFan());
        long beginsBy = clock.get().micros() + survey.patience();
        if (survey.patience() <= 0 || round.askers.size() >= MOST_SURVEYS) {
            begin(round);
        } else if (beginsBy < round.beginsBy) {
            round.beginsBy = beginsBy;
            wires.after(survey.patience(), () -> begin(round));
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void begin(Round round) {
        if (round != next) {
            return;
        }
        next = new Round();
        long number = ++rounds;
        out.remove(number - MOST_ROUNDS);
        out.put(number, round);
        wires.after(ROUND_PATIENCE, () -> round.askers.forEach(asker -> answer(asker, round)));
        if (round.mayFan) {
            Fans fans = new Fans();
            round.askers.forEach(asker -> asker.stops.forEach(stop -> fans.add(stop, asker.reader())));
            fans.send(node, run, number, wires::sendToSite);
            return;
        }
        Trails trails = new Trails();
        round.askers.forEach(asker -> asker.stops.forEach(trails::add));
        for (List<Message.Stop> trail : trails.from(site)) {
            wires.sendToSite(trail.get(0).site(), Message.Probe.along(node, run, number, trail));
        }
    }

    private void hear(Message.Echo echo) {
        Round round = echo.epoch() == run ? out.get(echo.nonce()) : null;
        if (round == null) {
            return;
        }
        String last = null;
        for (Message.Visit visit : echo.visits()) {
            round.visits.put(visit.site(), visit);
            if (last != null) {
                round.crossed.add(new Link(last, visit.site()));
            }
            last = visit.site();
        }
        for (Message.Finding finding : requireNonNullElse(echo.findings(), List.<Message.Finding>of())) {
            String from = finding.visit().site();
            round.visits.put(from, finding.visit());
            finding.reached().forEach(to -> round.crossed.add(new Link(from, to)));
        }
        for (Iterator<Asker> askers = round.askers.iterator(); askers.hasNext(); ) {
            Asker asker = askers.next();
            if (round.covers(asker)) {
                askers.remove();
                answer(asker, round);
            }
        }
        if (round.askers.isEmpty()) {
            out.remove(echo.nonce());
        }
    }

    private void answer(Asker asker, Round round) {
        List<Message.Finding> findings = new ArrayList<>(asker.stops.size());
        for (Message.Stop stop : asker.stops) {
            Message.Visit visit = round.visits.get(stop.site());
            if (visit != null) {
                List<String> reached = new ArrayList<>(stop.neighbours());
                reached.removeIf(neighbour -> !round.crossed.contains(new Link(stop.site(), neighbour)));
                findings.add(new Message.Finding(visit, reached));
            }
        }
        wires.sendToNode(asker.probe.replyTo(), asker.probe.echo(asker.here, findings));
    }
}
