package dev.tollgate.server.routing;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Recipient;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.Shed;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The way to one cell's leader. While the leader is unknown, calls are parked and one small question goes to the
 * replicas, so an election costs the same whatever the traffic. Every request is safe to send twice.
 */
final class CellRoute {
    /** The replicas of the cell. */
    interface Replicas {
        List<String> names();

        /** Null for this process, and for a name that the configuration lacks. */
        @Nullable
        Connection<Packet> connectionTo(String name);

        /** The same, for reports. */
        @Nullable
        Connection<Packet> bulkConnectionTo(String name);

        /** The same, for requests that come in floods. */
        @Nullable
        Connection<Packet> crowdConnectionTo(String name);

        /** This node's question to them. */
        Envelope.WhoLeads whoLeads(Envelope.@Nullable Commit seen, boolean recalled);

        /** Null for a name that the configuration lacks. */
        @Nullable
        Packet address(String name, Envelope envelope);

        /** False if the envelope was dropped. */
        boolean send(String name, Envelope envelope);
    }

    /**
     * How a call travels.
     *
     * @param ahead it never shares a connection with a flood
     * @param waits is run if the leader says that the query waits for room, or for a silent site
     */
    record Manner(boolean ahead, @Nullable Runnable waits) {
        static final Manner AHEAD = new Manner(true, null);
        static final Manner IN_THE_CROWD = new Manner(false, null);
    }

    private static final Answer DESERTED = new Answer.Unavailable("The caller hung up before the request was sent.");

    private static final long SEARCH_EVERY_MS = 100;

    /** Asking in good times too keeps a connection open to whichever replica leads next. */
    static final long KEEP_IN_TOUCH_MS = 10_000;

    /** Queries that wait get no reply for long, so a node asks meanwhile whether it still goes by the leader's topology. */
    private static final long ASK_WHILE_WAITING_MS = 250;

    final LoadShedder shedder;
    final String cellName;

    private final int cell;
    private final Replicas replicas;
    private final Map<Long, Call> calls = new ConcurrentHashMap<>();
    private final AtomicLong gossipEpoch = new AtomicLong(Long.MIN_VALUE);
    private final AtomicLong lastCall = new AtomicLong();
    /** Added to a call's number, it tells the call from other nodes'. */
    private final long firstAsker = ThreadLocalRandom.current().nextLong();

    private final AtomicReference<Envelope.@Nullable Commit> seen = new AtomicReference<>();
    private final Envelope.@Nullable Commit recalled;
    private final Sightings sightings;
    private final BulkyMessages unsent;
    private final Shed.Counts shed;
    private volatile boolean crowdedSinceInTouch;
    private volatile Envelope.@Nullable InForce inForce;
    private volatile boolean heardSinceAsking;
    private long askAgainAtMs;
    private volatile @Nullable String leader;
    private volatile long searchedAtMs = -SEARCH_EVERY_MS;

    /** Random, so that nodes that start together do not all dial at once. */
    private long inTouchUntilMs =
            Monotonic.millis() + ThreadLocalRandom.current().nextLong(KEEP_IN_TOUCH_MS);

    CellRoute(
            int cell,
            String cellName,
            @Nullable String likelyLeader,
            Replicas replicas,
            BulkyMessages unsent,
            Sightings sightings,
            LoadShedder.Memory memory) {
        shed = memory.shed();
        shedder = new LoadShedder(
                (request, manner, deadline, done) ->
                        call(request, null, manner, deadline, reply -> done.accept(reply.answer())),
                memory);
        this.sightings = sightings;
        recalled = sightings.of(cell);
        seen.set(recalled);
        this.unsent = unsent;
        this.cell = cell;
        this.cellName = cellName;
        this.replicas = replicas;
        leader = likelyLeader;
    }

    void call(
            Request request,
            Envelope.@Nullable EventRange events,
            Manner manner,
            Deadline deadline,
            Consumer<Envelope.Reply> done) {
        Call call = new Call(lastCall.incrementAndGet(), request, events, manner, deadline, done);
        String target = leader;
        // Marked before the sweep can see it, or both would send it.
        call.sentTo = target;
        calls.put(call.number, call);
        if (target != null) {
            send(call, target);
        }
    }

    void tell(Message.Gossip gossip) {
        String target = leader;
        Envelope envelope = new Envelope.Tell(gossip);
        Connection<Packet> connection = target == null ? null : replicas.connectionTo(target);
        // Not merely free of doubt: a dead leader is dialled again and again, and each new attempt looks hopeful.
        if (target == null || connection == null || !connection.proven()) {
            replicas.names().forEach(name -> replicas.send(name, envelope));
            search();
        } else {
            replicas.send(target, envelope);
        }
    }

    void waits(Envelope.Waits notice) {
        Call call = calls.get(notice.call());
        if (call != null && call.manner.waits != null) {
            call.manner.waits.run();
        }
    }

    void declined(Envelope.Declined declined) {
        Call call = calls.get(declined.call());
        if (call != null && declined.by().equals(call.sentTo)) {
            call.obstacle = declined.why();
            park(call);
        }
    }

    /** The connection to that replica's address is sound, so nothing else would show that it leads to another node. */
    void bounced(String replica) {
        boolean wasLeader = replica.equals(leader);
        for (Call call : calls.values()) {
            if (replica.equals(call.sentTo)) {
                call.obstacle =
                        "Another node, or another generation of the cell, is at the address of " + replica + ".";
                park(call);
            }
        }
        if (wasLeader) {
            leader = null;
            search();
        }
    }

    /** That of the furthest commit that this node has seen. */
    long generation() {
        Envelope.Commit furthest = seen.get();
        return furthest == null ? Recipient.UNKNOWN_GENERATION : furthest.generation();
    }

    /** Whether that is of another log than this node has seen. The cell's replicas are then asked for theirs. */
    boolean doubts(Envelope.@Nullable Commit claimed) {
        boolean parts = claimed != null && claimed.partsFrom(seen.get());
        if (parts) {
            search();
        }
        return parts;
    }

    /** Hearsay is taken only when there is nothing better, since a follower is the last to learn of a death. */
    void hinted(Envelope.Leads hint) {
        witness(hint.committed());
        if (hint.firsthand()) {
            heard(hint.inForce());
        }
        String known = leader;
        if (hint.leader().equals(known) || (!hint.firsthand() && doubtful(hint.leader()))) {
            return;
        }
        if (hint.firsthand() || known == null) {
            leader = hint.leader();
            sweep();
        } else {
            search();
        }
    }

    /**
     * Only a leader sends gossip, so that of a new epoch shows who leads. The last leader may go on taking messages without
     * passing them on, as while it stops, and its successor would then take this node's cell for silent.
     */
    void gossipedBy(String replica, long epoch) {
        if (gossipEpoch.getAndAccumulate(epoch, Math::max) < epoch
                && !replica.equals(leader)
                && replicas.names().contains(replica)) {
            leader = replica;
            sweep();
        }
    }

    /** What its leader last said that it goes by. */
    Envelope.@Nullable InForce inForce() {
        return inForce;
    }

    void forgetInForce() {
        inForce = null;
    }

    private void heard(Envelope.@Nullable InForce said) {
        if (!Objects.equals(said, inForce)) {
            inForce = said;
        }
        if (!heardSinceAsking) {
            heardSinceAsking = true;
        }
    }

    int openCalls() {
        return calls.size();
    }

    /** Ends the calls whose time is up, and sends again those that were lost or went to a former leader. */
    synchronized void sweep() {
        Set<Connection<Packet>> awaited = new HashSet<>();
        long nowMs = Monotonic.millis();
        for (Call call : calls.values()) {
            Connection<Packet> via = call.via;
            if (via != null && via.closed()) {
                park(call);
            }
            String target = leader;
            if (nowMs >= call.deadline.giveUpAtMs()) {
                giveUp(call);
            } else if (call.isDeserted()) {
                shed.add(Shed.CALLER_GONE);
                finish(new Envelope.Reply(cell, call.number, DESERTED, null));
            } else if (target != null && (!target.equals(call.sentTo) || call.mustTellOfHangUp())) {
                send(call, target);
            } else if (via != null) {
                awaited.add(via);
            }
        }
        awaited.forEach(Connection::keepWatching);
        if (!calls.isEmpty() && (leader == null || awaited.stream().anyMatch(Connection::doubtful))) {
            search();
        } else if (Monotonic.millis() >= inTouchUntilMs) {
            inTouchUntilMs = Monotonic.millis() + KEEP_IN_TOUCH_MS;
            search();
            if (crowdedSinceInTouch) {
                crowdedSinceInTouch = false;
                replicas.names().forEach(replicas::crowdConnectionTo);
            }
        } else if (Monotonic.millis() >= askAgainAtMs) {
            askAgainAtMs = Monotonic.millis() + ASK_WHILE_WAITING_MS;
            String target = leader;
            if (target != null && !heardSinceAsking && calls.size() >= Throttle.ALWAYS_OPEN) {
                replicas.send(target, question());
            }
            heardSinceAsking = false;
        }
    }

    /** Answers every open call, when the node stops. */
    void abandon() {
        calls.values().forEach(call -> {
            call.obstacle = "This node is stopping.";
            giveUp(call);
        });
    }

    private void send(Call call, String target) {
        // Word of a hang-up must not overtake the request that it ends.
        Connection<Packet> earlier = target.equals(call.sentTo) ? call.via : null;
        call.sentTo = target;
        Request request = asItStands(call);
        Envelope.Ask ask = new Envelope.Ask(
                cell, call.number, request, call.events, seen.get(), FeatureLevel.LATEST, call.manner.waits != null);
        Connection<Packet> via = earlier != null ? earlier : connectionFor(call, ask, target);
        call.via = via;
        Packet packet = replicas.address(target, ask);
        if (via == null || packet == null) {
            call.hasLeft = true;
            if (!replicas.send(target, ask)) {
                park(call);
            }
            return;
        }
        // A request stays queued after its caller has given up, and has given back the room for its body.
        Runnable giveBack = unsent.take(request);
        if (giveBack == null) {
            shed.add(Shed.NO_ROOM);
            finish(new Envelope.Reply(cell, call.number, BulkyMessages.NO_ROOM, null));
        } else if (!via.send(packet, giveBack, () -> mayLeave(call))) {
            park(call);
        }
    }

    /** While few calls are open, all share the connection that is kept open to every replica, so none waits for a dial. */
    private @Nullable Connection<Packet> connectionFor(Call call, Envelope.Ask ask, String target) {
        if (ask.isReport()) {
            return replicas.bulkConnectionTo(target);
        }
        if (!call.manner.ahead && (calls.size() > Throttle.ALWAYS_OPEN || BulkyMessages.isBulky(call.request))) {
            if (!crowdedSinceInTouch) {
                crowdedSinceInTouch = true;
            }
            Connection<Packet> crowd = replicas.crowdConnectionTo(target);
            if (crowd != null && !crowd.closed()) {
                return crowd;
            }
        }
        return replicas.connectionTo(target);
    }

    /** Asked as the request comes to the head of its connection's queue. */
    private boolean mayLeave(Call call) {
        if (call.isOver || call.isDeserted()) {
            return false;
        }
        call.hasLeft = true;
        return true;
    }

    /** A request that may wait says how long is left, and whether anyone still listens. */
    private Request asItStands(Call call) {
        boolean hungUp = call.deadline.hungUp().getAsBoolean();
        call.toldOfHangUp = hungUp;
        long timeoutMs = hungUp ? 0 : call.deadline.remainingMs();
        Request.Asker asker = new Request.Asker(firstAsker + call.number, hungUp);
        if (call.request instanceof Request.Submit submit) {
            // A new leader cannot know how much of a deadline was spent at the last one.
            long spentHereMs = submit.query().mayHaveDeadline() ? submit.timeoutMs() - call.deadline.remainingMs() : 0;
            return new Request.Submit(
                    submit.query(), timeoutMs, asker, submit.waitedMs() + spentHereMs, submit.ticket());
        }
        return call.request instanceof Request.Resume resume
                ? new Request.Resume(resume.id(), resume.holder(), timeoutMs, asker)
                : call.request;
    }

    private void park(Call call) {
        String failed = call.sentTo;
        call.via = null;
        if (failed != null && failed.equals(leader)) {
            leader = null;
        }
        call.sentTo = null;
    }

    private void giveUp(Call call) {
        if (call.via != null && !call.hasLeft) {
            shed.add(Shed.CALLER_GONE);
        }
        String why = "The cell " + cellName + " did not answer in time. " + call.obstacle;
        finish(new Envelope.Reply(cell, call.number, new Answer.Unavailable(why), null));
    }

    /** This node's question to the replicas, with what it has seen of their log. */
    Envelope.WhoLeads question() {
        Envelope.Commit furthest = seen.get();
        return replicas.whoLeads(furthest, furthest != null && furthest.equals(recalled));
    }

    private void witness(Envelope.@Nullable Commit committed) {
        if (committed != null && committed.follows(seen.get())) {
            seen.updateAndGet(before -> committed.follows(before) ? committed : before);
            sightings.note(committed);
        }
    }

    void finish(Envelope.Reply reply) {
        witness(reply.committed());
        if (reply.committed() != null) {
            heard(reply.inForce());
        }
        Call call = calls.remove(reply.call());
        if (call != null) {
            call.isOver = true;
            call.done.accept(reply);
        }
    }

    private void search() {
        long now = Monotonic.millis();
        if (now - searchedAtMs >= SEARCH_EVERY_MS) {
            searchedAtMs = now;
            replicas.names().forEach(name -> replicas.send(name, question()));
        }
    }

    private boolean doubtful(String replica) {
        Connection<Packet> connection = replicas.connectionTo(replica);
        return connection != null && connection.doubtful();
    }

    /** A request that has no answer yet. It is parked while {@code sentTo} is null. */
    private static final class Call {
        final long number;
        final Request request;
        final Envelope.@Nullable EventRange events;
        final Manner manner;
        final Deadline deadline;
        final Consumer<Envelope.Reply> done;
        volatile @Nullable String sentTo;
        volatile @Nullable Connection<Packet> via;
        volatile boolean toldOfHangUp;
        volatile boolean isOver;
        /** Whether some replica may have it. */
        volatile boolean hasLeft;

        volatile String obstacle = "Its leader is unknown, unreachable or slow.";

        Call(
                long number,
                Request request,
                Envelope.@Nullable EventRange events,
                Manner manner,
                Deadline deadline,
                Consumer<Envelope.Reply> done) {
            this.number = number;
            this.manner = manner;
            this.request = request;
            this.events = events;
            this.deadline = deadline;
            this.done = done;
        }

        /** A renewal or an ending is still worth sending then. A query's admission would be for nobody. */
        boolean isDeserted() {
            return !hasLeft
                    && (request instanceof Request.Submit
                            || request instanceof Request.Quote
                            || request instanceof Request.Get)
                    && deadline.hungUp().getAsBoolean();
        }

        boolean mustTellOfHangUp() {
            return !toldOfHangUp
                    && (request instanceof Request.Submit || request instanceof Request.Resume)
                    && deadline.hungUp().getAsBoolean();
        }
    }
}
