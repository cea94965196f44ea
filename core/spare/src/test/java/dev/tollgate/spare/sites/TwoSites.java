package dev.tollgate.spare.sites;

import dev.tollgate.model.Placement;
import dev.tollgate.model.SpareNote;
import dev.tollgate.model.Speed;
import dev.tollgate.spare.sites.SpareMessage.Claims;
import dev.tollgate.spare.sites.SpareMessage.Heartbeat;
import dev.tollgate.spare.sites.SpareMessage.Offers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/**
 * The sites a and b, with 100 cores each and the link a>b of 100 kbit/s. Their agents are a1, a2, b1 and b2, the nodes
 * x and y take calls, and the cell "owner" owns both sites beside a cell "borrower". A message takes one tick.
 */
final class TwoSites {
    static final long SECOND = 1_000_000;
    static final long CORES = 100_000;

    private static final List<String> SITES = List.of("a", "b");
    private static final List<String> CELLS = List.of("owner", "borrower");

    private record Holder(SpeedDesk desk, double floor) {}

    private record Told(Speed speed, long askedAt) {}

    final Map<String, SiteSpare> agents = new TreeMap<>();
    final Map<String, SpeedDesk> desks = new TreeMap<>();
    final Map<String, Map<String, Long>> reservedBy = Map.of("owner", new HashMap<>(), "borrower", new HashMap<>());
    final Map<String, Long> idleGuarantees = new HashMap<>();
    /** What the owner supposes that the borrower uses, in place of that. */
    final Map<String, Long> supposed = new HashMap<>();

    /** The part of each cell's figure that is only booked. */
    final Map<String, Long> unmade = new HashMap<>();

    long lag;
    String tenant = "t";
    final Set<String> leaderless = new HashSet<>();
    final Set<String> paused = new HashSet<>();
    final List<SpareNote> notes = new ArrayList<>();
    final Deposits deposits = new Deposits(100);
    final List<String> leasesRead = new ArrayList<>();
    final List<List<String>> leasesChecked = new ArrayList<>();
    final List<String> forgotten = new ArrayList<>();
    final Map<String, Integer> claimsSent = new HashMap<>();
    long healthyMillicores = Long.MAX_VALUE;
    long now = 1000 * SECOND;

    private final Set<List<String>> cuts = new HashSet<>();
    private final Map<String, String> probedAgents = new HashMap<>();
    private final Map<String, Holder> holders = new TreeMap<>();
    private final Map<String, Told> told = new HashMap<>();
    private final Queue<Map.Entry<String, Runnable>> underWay = new ArrayDeque<>();

    private final int mostShares;

    TwoSites() {
        this(100);
    }

    TwoSites(int mostShares) {
        this.mostShares = mostShares;
        List.of("a1", "a2", "b1", "b2").forEach(this::startAgent);
        List.of("x", "y").forEach(node -> desks.put(node, new SpeedDesk(new Wires(node))));
        run(3 * SECOND);
    }

    void startAgent(String name) {
        String site = name.substring(0, 1);
        SiteSpare agent = new SiteSpare(name, site, mostShares);
        agent.useSiblings(List.of(site + (name.endsWith("1") ? 2 : 1)));
        agent.useNotes(notes::add);
        agents.put(name, agent);
    }

    /** Loses what goes from one to each of the others, and back. */
    void cut(String one, String... others) {
        for (String other : others) {
            cutOneWay(one, other);
            cutOneWay(other, one);
        }
    }

    void cutOneWay(String from, String to) {
        cuts.add(List.of(from, to));
    }

    void hold(String id, String node, double rank, double floor, Map<String, Long> millicores) {
        hold(id, node, rank, floor, new Placement.Reserved(millicores, Map.of()));
    }

    /** The holder calls at once, and then twice a second. */
    void hold(String id, String node, double rank, double floor, Placement.Reserved needs) {
        desks.get(node).keep(id, tenant, rank, floor, needs, now + 3600 * SECOND, now);
        holders.put(id, new Holder(desks.get(node), floor));
        call(id);
    }

    /** Likewise, for preemptible work that cannot slow. */
    void holdRigid(String id, String node, double rank, double value, Map<String, Long> millicores) {
        desks.get(node)
                .keep(id, tenant, rank, 0, new Placement.Reserved(millicores, Map.of()), now + 3600 * SECOND, now);
        desks.get(node).makeRigid(id, value);
        hold(id, node, rank, 0, millicores);
    }

    void stopCalling(String id) {
        holders.remove(id);
    }

    Speed lastAnswer(String id) {
        return told.get(id).speed;
    }

    /** At which the holder runs now. */
    double speed(String id) {
        Told last = told.get(id);
        return last != null && now < last.askedAt + last.speed.validS() * SECOND
                ? last.speed.speed()
                : holders.get(id).floor;
    }

    void run(long time) {
        run(time, () -> {});
    }

    void run(long time, Runnable afterEachTick) {
        for (long end = now + time; now < end; afterEachTick.run()) {
            now += SpareTimes.TICK;
            for (int due = underWay.size(); due > 0; due--) {
                deliver(underWay.remove());
            }
            agents.forEach(this::tick);
            desks.values().forEach(desk -> desk.tick(now));
            if (now % (SECOND / 4) == 0) {
                CELLS.forEach(cell -> SITES.forEach(site -> probe(cell, site)));
            }
            if (now % (SECOND / 2) == 0) {
                holders.keySet().forEach(this::call);
            }
        }
    }

    private void deliver(Map.Entry<String, Runnable> message) {
        if (paused.contains(message.getKey())) {
            underWay.add(message);
        } else if (agents.containsKey(message.getKey()) || desks.containsKey(message.getKey())) {
            message.getValue().run();
        }
    }

    private void call(String id) {
        long askedAt = now;
        holders.get(id).desk.claim(id, now, speed -> told.put(id, new Told(speed, askedAt)));
    }

    private void tick(String name, SiteSpare agent) {
        Heartbeat beat = paused.contains(name) ? null : agent.tick(OptionalLong.of(healthyMillicores), now);
        String sibling = name.charAt(0) + (name.endsWith("1") ? "2" : "1");
        if (beat != null) {
            send(name, sibling, () -> agents.get(sibling).hear(beat, now));
        }
    }

    /** As the mesh does, a leader keeps to one agent for as long as that one answers. */
    private void probe(String cell, String site) {
        String agent = probedAgents.compute(cell + site, (key, last) -> {
            String first = last == null ? site + 1 : last;
            boolean answers =
                    agents.containsKey(first) && !paused.contains(first) && !cuts.contains(List.of(cell, first));
            return answers ? first : site + (first.endsWith("1") ? 2 : 1);
        });
        CellReservations.Owner owner = new CellReservations.Owner(
                CELLS.size(),
                Map.of(site, CORES, "a>b", 100L),
                supposed.isEmpty() ? Map.copyOf(reservedBy.get("borrower")) : Map.copyOf(supposed),
                Map.copyOf(idleGuarantees),
                Map.copyOf(supposed));
        CellReservations report = new CellReservations(
                CELLS.indexOf(cell),
                1,
                now,
                Map.copyOf(reservedBy.get(cell)),
                cell.equals("owner") ? owner : null,
                reservedBy.get(cell).isEmpty() ? Map.of() : Map.copyOf(unmade),
                lag);
        if (!leaderless.contains(cell)) {
            send(cell, agent, () -> agents.get(agent).hear(report, now));
        }
    }

    private void send(String from, String to, Runnable arrival) {
        if (!cuts.contains(List.of(from, to))) {
            underWay.add(Map.entry(to, arrival));
        }
    }

    private final class Wires implements SpeedDesk.Outbox {
        private final String node;

        Wires(String node) {
            this.node = node;
        }

        @Override
        public void sendToSite(String site, Claims claims) {
            claims.claims().forEach(claim -> claimsSent.merge(claim.id(), 1, Integer::sum));
            for (String agent : List.of(site + 1, site + 2)) {
                send(node, agent, () -> {
                    Offers offers = agents.get(agent).hear(claims, now);
                    if (offers != null) {
                        send(agent, node, () -> desks.get(node).hear(offers, now));
                    }
                });
            }
        }

        @Override
        public void readLease(String id) {
            leasesRead.add(id);
        }

        @Override
        public void checkLeases(List<String> ids) {
            leasesChecked.add(List.copyOf(ids));
        }

        @Override
        public void note(SpareNote note) {
            notes.add(note);
        }

        @Override
        public void deposit(List<SpareMessage.Terms> terms) {
            terms.forEach(one -> deposits.keep(one, now));
        }

        @Override
        public void forgotten(String id) {
            forgotten.add(id);
        }
    }
}
