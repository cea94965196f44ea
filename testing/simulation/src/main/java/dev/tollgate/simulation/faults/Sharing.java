package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.SpareNote;
import dev.tollgate.model.Speed;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.replay.world.World;
import dev.tollgate.spare.Rank;
import dev.tollgate.spare.sites.NoteQueue;
import dev.tollgate.spare.sites.SpareMessage;
import dev.tollgate.spare.sites.SpareMessage.Claims;
import dev.tollgate.spare.sites.SpareTimes;
import dev.tollgate.spare.sites.SpeedDesk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** The sharing of spare on the simulated network: each site's agents, a node there that takes calls, and the holders. */
final class Sharing implements Watcher {
    private static final long CALL_PERIOD = 500 * Scheduler.MILLISECOND;

    private record Admitted(Query query, int home) {}

    private final World world;
    private final Scheduler scheduler;
    private final FaultDice dice;
    private final SpareTampering bug;
    private final ObjLongConsumer<Speed> watcher;
    private final List<SiteAgents> agents = new ArrayList<>();
    private final List<Node> nodes = new ArrayList<>();
    private final Map<String, Admitted> admitted = new HashMap<>();
    private long faultsEndAt;
    private boolean stopped = true;

    /** The watcher is told of each speed that reaches a holder, and of when that was asked for. */
    Sharing(World world, FaultDice dice, SpareTampering bug, ObjLongConsumer<Speed> watcher) {
        this.world = world;
        this.dice = dice;
        this.bug = bug;
        this.watcher = watcher;
        scheduler = world.scheduler();
        for (int site = 0; site < world.network().estate().siteCount(); site++) {
            int here = site;
            agents.add(new SiteAgents(world, dice, site, note -> nodes.get(here).note(bug.noted(note))));
            nodes.add(new Node(site));
        }
    }

    /** Until that time it also strikes at agents and restarts nodes, most often at the busiest sites. */
    void start(long until) {
        faultsEndAt = until;
        stopped = false;
        tick();
        for (int strikes = dice.below(8); strikes > 0; strikes--) {
            int site = dice.below(dice.chance(0.5) ? Math.min(2, nodes.size()) : nodes.size());
            scheduler.at(dice.below((int) faultsEndAt), () -> {
                if (dice.chance(0.2)) {
                    nodes.set(site, new Node(site));
                } else {
                    scheduler.at(
                            Math.min(faultsEndAt, scheduler.now() + dice.span(0.1, 10)),
                            agents.get(site).strike());
                }
            });
        }
    }

    /** Its ticks would be most of the work of a long calm. */
    void stop() {
        stopped = true;
    }

    /** The holder calls at once and then twice a second. Now and then it turns to another node, or runs on without calling. */
    void follow(Query query, int home, int site, BooleanSupplier runs, ObjLongConsumer<Speed> holder) {
        admitted.put(query.id(), new Admitted(query, home));
        call(query.id(), site, site, runs, holder);
    }

    @Override
    public void probeArrived(int site, Message.Probe probe) {
        if (!stopped) {
            probe.reports().forEach(report -> agents.get(site).hear(bug.reported(report)));
        }
    }

    private void call(String id, int site, int node, BooleanSupplier runs, ObjLongConsumer<Speed> holder) {
        if (stopped) {
            return;
        }
        if (!runs.getAsBoolean()) {
            // The node that passes a completion on sees the lease end.
            scheduler.after(CALL_PERIOD, () -> nodes.get(node).readLease(id));
            return;
        }
        long askedAt = scheduler.now();
        Consumer<Speed> back = speed -> world.network().send(node, site, () -> {
            watcher.accept(bug.told(speed), askedAt);
            holder.accept(bug.told(speed), askedAt);
        });
        world.network().send(site, node, () -> nodes.get(node).serve(id, back));
        int next = dice.chance(0.02) ? dice.below(nodes.size()) : node;
        long gap = scheduler.now() < faultsEndAt && dice.chance(0.05) ? dice.span(2, 10) : CALL_PERIOD;
        scheduler.after(gap, () -> call(id, site, next, runs, holder));
    }

    private void tick() {
        for (int site = 0; site < nodes.size(); site++) {
            if (world.network().isDown(site)) {
                agents.get(site).restartAll();
                nodes.set(site, new Node(site));
            } else {
                agents.get(site).tick();
                nodes.get(site).desk.tick(nodes.get(site).now());
                nodes.get(site).notes.tick(nodes.get(site).now());
            }
        }
        if (!stopped) {
            scheduler.after(SpareTimes.TICK, this::tick);
        }
    }

    /** One run of a node. It does for its desk what the server does. */
    private final class Node implements SpeedDesk.Outbox {
        final SpeedDesk desk = new SpeedDesk(this);
        final NoteQueue notes = new NoteQueue(this::post);

        private final int site;
        private final long clockOrigin = dice.span(1, 1e6);

        Node(int site) {
            this.site = site;
        }

        long now() {
            return scheduler.now() + clockOrigin;
        }

        void serve(String id, Consumer<Speed> answer) {
            if (desk.knows(id, now())) {
                desk.claim(id, now(), answer);
                return;
            }
            read(id, (record, leaseUntil) -> {
                if (record.held() && record.decision() instanceof Decision.Admission admission) {
                    Admitted known = Objects.requireNonNull(admitted.get(id));
                    Placement placement = admission.placement();
                    double rank = Rank.of(
                            known.query,
                            admission,
                            world.group(known.home).books().estate());
                    desk.keep(
                            id,
                            known.query.tenant(),
                            rank,
                            placement.floor(),
                            placement.needs(known.query),
                            leaseUntil,
                            now());
                    if (placement.rigid()) {
                        desk.makeRigid(id, admission.threshold());
                    }
                    desk.claim(id, now(), answer);
                }
            });
        }

        @Override
        public void sendToSite(String to, Claims claims) {
            agents.get(world.network().estate().siteIndex(to)).send(site, bug.claimed(claims), offers -> {
                if (nodes.get(site) == this) {
                    desk.hear(offers, now());
                }
            });
        }

        @Override
        public void readLease(String id) {
            read(id, (record, leaseUntil) -> {
                if (record.held()) {
                    desk.renewed(id, leaseUntil, now());
                } else {
                    desk.ended(id, now());
                }
            });
        }

        @Override
        public void note(SpareNote note) {
            notes.add(Objects.requireNonNull(admitted.get(note.id())).home, note);
        }

        /** Its holders go on asking, so none needs one. */
        @Override
        public void deposit(List<SpareMessage.Terms> terms) {}

        private void post(long number, List<SpareNote> some, Consumer<Boolean> settled) {
            String id = some.get(0).id();
            AtomicBoolean told = new AtomicBoolean();
            Consumer<Boolean> once = heard -> {
                if (!told.getAndSet(true)) {
                    settled.accept(heard);
                }
            };
            world.ask(
                    site,
                    Objects.requireNonNull(admitted.get(id)).home,
                    new Request.NoteSpare(id, clockOrigin, number, some),
                    answer -> once.accept(answer instanceof Answer.Noted));
            scheduler.after(2 * Scheduler.SECOND, () -> once.accept(false));
        }

        @Override
        public void forgotten(String id) {}

        private void read(String id, ObjLongConsumer<QueryRecord> found) {
            long askedAt = now();
            world.ask(site, Objects.requireNonNull(admitted.get(id)).home, new Request.Get(id), answer -> {
                if (nodes.get(site) == this && answer instanceof Answer.Recorded recorded) {
                    QueryRecord record = recorded.record();
                    double remainingS =
                            record.lease() == null ? 0 : record.lease().remainingS();
                    found.accept(record, askedAt + Scheduler.micros(remainingS));
                }
            });
        }
    }
}
