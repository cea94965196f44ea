package dev.tollgate.simulation.faults;

import dev.tollgate.model.SpareNote;
import dev.tollgate.replay.world.World;
import dev.tollgate.spare.sites.CellReservations;
import dev.tollgate.spare.sites.SiteSpare;
import dev.tollgate.spare.sites.SpareMessage.Claims;
import dev.tollgate.spare.sites.SpareMessage.Heartbeat;
import dev.tollgate.spare.sites.SpareMessage.Offers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;

/** The one or two agents that share out a site's spare. While the site is up, one of them answers probes. */
final class SiteAgents {
    private static final int MOST_SHARES = 1000;

    private final class Agent {
        final int index;
        final SiteSpare spare;
        final long clockOrigin = dice.span(1, 1e6);
        final Queue<Runnable> held = new ArrayDeque<>();

        Agent(int index) {
            this.index = index;
            spare = new SiteSpare(name + index, name, MOST_SHARES);
            spare.useNotes(notes);
            spare.useSiblings(count == 1 ? List.of() : List.of(name + (1 - index)));
        }

        long now() {
            return world.scheduler().now() + clockOrigin;
        }
    }

    private final World world;
    private final FaultDice dice;
    private final int site;
    private final String name;
    private final int count;
    private final Consumer<SpareNote> notes;
    private final List<Agent> agents = new ArrayList<>();
    /** By cell. As the mesh does, a leader keeps to one agent for as long as that one answers. */
    private final Map<Integer, Integer> probed = new HashMap<>();

    private int away = -1;
    private int mute = -1;
    private boolean deaf;

    SiteAgents(World world, FaultDice dice, int site, Consumer<SpareNote> notes) {
        this.notes = notes;
        this.world = world;
        this.dice = dice;
        this.site = site;
        name = world.network().estate().site(site).name();
        count = dice.between(1, 2);
        restartAll();
    }

    void restartAll() {
        agents.clear();
        for (int index = 0; index < count; index++) {
            agents.add(new Agent(index));
        }
    }

    /** Restarts, pauses or kills an agent, or cuts the two apart. Returns the repair. */
    Runnable strike() {
        int victim = dice.below(count);
        boolean killed = dice.chance(0.5);
        if (count == 1 || away >= 0 || mute >= 0) {
            agents.set(victim, new Agent(victim));
            return () -> {};
        }
        if (dice.chance(0.3)) {
            mute = victim;
            deaf = dice.chance(0.5);
            return () -> mute = -1;
        }
        away = victim;
        return () -> {
            away = -1;
            if (killed) {
                agents.set(victim, new Agent(victim));
            }
            Queue<Runnable> held = agents.get(victim).held;
            while (!held.isEmpty()) {
                held.remove().run();
            }
        };
    }

    void hear(CellReservations report) {
        int index = probed.computeIfAbsent(report.cell(), cell -> dice.below(count));
        input(index, agent -> agent.spare.hear(report, agent.now()));
        if (index == away) {
            probed.put(report.cell(), 1 - index);
            hear(report);
        }
    }

    /** Each agent has its own copy of the message. */
    void send(int from, Claims claims, Consumer<Offers> reply) {
        for (Agent to : agents) {
            world.network()
                    .send(
                            from,
                            site,
                            () -> input(to.index, agent -> {
                                Offers offers = agent.spare.hear(claims, agent.now());
                                if (offers != null) {
                                    world.network().send(site, from, () -> reply.accept(offers));
                                }
                            }));
        }
    }

    void tick() {
        for (Agent agent : agents) {
            agent.spare.useTenants(world.group(0).books().estate().tenants());
            Heartbeat beat = agent.index == away
                    ? null
                    : agent.spare.tick(OptionalLong.of(world.healthyMillicores(site)), agent.now());
            if (beat != null && count > 1 && !(mute == agent.index || (mute >= 0 && deaf))) {
                world.network()
                        .send(site, site, () -> input(1 - agent.index, other -> other.spare.hear(beat, other.now())));
            }
        }
    }

    private void input(int index, Consumer<Agent> action) {
        Agent agent = agents.get(index);
        if (index == away) {
            agent.held.add(() -> action.accept(agent));
        } else if (!world.network().isDown(site)) {
            action.accept(agent);
        }
    }
}
