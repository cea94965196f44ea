package dev.tollgate.server.spare;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.state.FairShare;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.SpareNote;
import dev.tollgate.model.Speed;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.Deadline;
import dev.tollgate.server.routing.Switchboard;
import dev.tollgate.spare.Rank;
import dev.tollgate.spare.sites.SpareMessage;
import dev.tollgate.spare.sites.SpeedDesk;
import dev.tollgate.transport.Monotonic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Answers the {@code speed} calls at a node. It learns of queries and leases from the answers that pass through the node,
 * and asks a query's home only for what it has not seen. Any thread may call it.
 */
public final class Speeds {
    /** Asks an ID's home cell, within the node's limits on open requests. */
    public interface Home {
        void ask(String id, Request request, Deadline deadline, Consumer<Answer> done);
    }

    /**
     * One call. It gets exactly one of its two replies.
     *
     * @param claims false if it only looks
     */
    public record Call(String id, boolean claims, Deadline deadline, Consumer<Speed> answer, Consumer<Answer> refuse) {}

    private record Kept(String owner, long bytes) {}

    private static final long ROOM_BYTES = Runtime.getRuntime().maxMemory() / 8;
    private static final int BYTES_PER_QUERY = 600;
    private static final int BYTES_PER_RESOURCE = 250;
    private static final Answer BUSY =
            new Answer.Overloaded("This tenant has its share of the queries whose speeds this node can follow.");

    private final SpareThread thread;
    private final ClusterRouter cluster;
    private final SpeedDesk desk;
    private final DeadlineCounts counts;
    private final SlowReads slowReads = new SlowReads();
    private final FairShare room = FairShare.ofTotal(ROOM_BYTES);
    private final AtomicLong keptBytes = new AtomicLong();
    /** Other threads read it, so that a renewal of any other query costs this thread nothing. */
    private final Map<String, Kept> kept = new ConcurrentHashMap<>();

    public Speeds(SpareThread thread, ClusterRouter cluster, Switchboard switchboard, SpareNotes notes) {
        this.thread = thread;
        this.cluster = cluster;
        counts = new DeadlineCounts(cluster::estate);
        desk = new SpeedDesk(new DeskOutbox(switchboard, notes));
        thread.everyTick(now -> {
            desk.tick(now);
            slowReads.tick(now, id -> {
                Estate estate = cluster.estate();
                if (estate.has(Capability.PREEMPTION) && estate.knowsHomeOf(id)) {
                    switchboard.sendToAgents(SlowReads.depositSite(id, estate), new SpareMessage.Sought(id));
                }
            });
        });
    }

    public DeadlineCounts counts() {
        return counts;
    }

    public int queriesKept() {
        return kept.size();
    }

    public void hear(SpareMessage.Offers offers) {
        thread.offer(offers.offers().size(), now -> desk.hear(offers, now));
    }

    public void hear(SpareMessage.Terms terms) {
        thread.offer(1, now -> {
            Call call = slowReads.take(terms.id());
            if (call != null && takeRoom(terms.id(), terms.needs())) {
                desk.keep(terms, now);
                answer(call, now);
            }
        });
    }

    public void serve(Call call, Home home) {
        String owner = QueryId.ownerOf(call.id);
        boolean taken = thread.offer(1, now -> {
            if (desk.knows(call.id, now)) {
                answer(call, now);
            } else if (room.tryTake(owner, BYTES_PER_QUERY)) {
                room.giveBack(owner, BYTES_PER_QUERY);
                readRecord(slowReads.add(call, now), home);
            } else {
                call.refuse.accept(BUSY);
            }
        });
        if (!taken) {
            call.refuse.accept(BUSY);
        }
    }

    /** Takes note of a home's answer to a request that was sent at {@code askedAt}, on the {@link Monotonic} clock. */
    public void overhear(Request request, Answer answer, long askedAt) {
        if (!(answer instanceof Answer.Recorded || answer instanceof Answer.Conflict)) {
            return;
        }
        QueryRecord record = answer instanceof Answer.Recorded yes ? yes.record() : ((Answer.Conflict) answer).record();
        counts.count(request, record);
        if (!kept.isEmpty() && kept.containsKey(record.id())) {
            thread.offer(1, now -> update(record, askedAt, now));
        } else if (request instanceof Request.Submit submit
                && answer instanceof Answer.Recorded
                && record.held()
                && record.decision() instanceof Decision.Admission admission
                && admission.placement().floor() < 1
                // Its holder may never call, so half of the room is left to those that do.
                && keptBytes.get() < ROOM_BYTES / 2) {
            thread.offer(1, now -> keep(record, submit.query(), askedAt, now));
        }
    }

    private void readRecord(Call call, Home home) {
        long askedAt = Monotonic.micros();
        home.ask(call.id, new Request.Get(call.id, true), call.deadline, found -> {
            if (!(found instanceof Answer.Recorded recorded)) {
                call.refuse.accept(found);
            } else if (!recorded.record().held()) {
                thread.offer(1, now -> update(recorded.record(), askedAt, now));
                call.refuse.accept(new Answer.Conflict(recorded.record()));
            } else if (admissionOf(recorded.record()).placement().floor() == 1) {
                keepAndAnswer(call, recorded.record(), null, askedAt);
            } else {
                home.ask(call.id, new Request.ReadQuery(call.id), call.deadline, read -> {
                    if (read instanceof Answer.Asked asked) {
                        keepAndAnswer(call, recorded.record(), asked.query(), askedAt);
                    } else {
                        call.refuse.accept(read);
                    }
                });
            }
        });
    }

    private void keepAndAnswer(Call call, QueryRecord record, @Nullable Query query, long askedAt) {
        boolean taken = thread.offer(1, now -> {
            if (keep(record, query, askedAt, now)) {
                answer(call, now);
            } else {
                call.refuse.accept(BUSY);
            }
        });
        if (!taken) {
            call.refuse.accept(BUSY);
        }
    }

    /** At floor 1 the query is not needed, since the record has its needs. False if its owner has no room left. */
    private boolean keep(QueryRecord record, @Nullable Query query, long askedAt, long now) {
        Decision.Admission admission = admissionOf(record);
        Placement placement = admission.placement();
        Placement.Reserved needs = query == null ? placement.reserved() : placement.needs(query);
        if (!takeRoom(record.id(), needs)) {
            return false;
        }
        double rank = query == null ? 0 : Rank.of(query, admission, cluster.estate());
        desk.keep(
                record.id(),
                query == null ? "" : query.tenant(),
                rank,
                placement.floor(),
                needs,
                leaseEnd(record, askedAt),
                now);
        if (placement.rigid()) {
            desk.makeRigid(record.id(), admission.threshold());
        }
        return true;
    }

    private boolean takeRoom(String id, Placement.Reserved needs) {
        if (!kept.containsKey(id)) {
            String owner = QueryId.ownerOf(id);
            long bytes = BYTES_PER_QUERY
                    + (long) BYTES_PER_RESOURCE
                            * (needs.millicores().size() + needs.kbps().size());
            if (!room.tryTake(owner, bytes)) {
                return false;
            }
            kept.put(id, new Kept(owner, bytes));
            keptBytes.addAndGet(bytes);
        }
        return true;
    }

    private void answer(Call call, long now) {
        if (call.claims) {
            desk.claim(call.id, now, speed -> {
                counts.count(speed);
                call.answer.accept(speed);
            });
        } else {
            desk.watch(call.id, now, call.answer);
        }
    }

    private void update(QueryRecord record, long askedAt, long now) {
        if (record.held()) {
            desk.renewed(record.id(), leaseEnd(record, askedAt), now);
        } else {
            desk.ended(record.id(), record.lease() != null && record.lease().state() == Lease.State.CANCELLED, now);
        }
    }

    private static Decision.Admission admissionOf(QueryRecord held) {
        return (Decision.Admission) held.decision();
    }

    private static long leaseEnd(QueryRecord record, long askedAt) {
        return askedAt + (record.lease() == null ? 0 : (long) (record.lease().remainingS() * 1e6));
    }

    private final class DeskOutbox implements SpeedDesk.Outbox {
        private final Switchboard switchboard;

        private final SpareNotes notes;

        DeskOutbox(Switchboard switchboard, SpareNotes notes) {
            this.notes = notes;
            this.switchboard = switchboard;
        }

        @Override
        public void sendToSite(String site, SpareMessage.Claims claims) {
            switchboard.sendToAgents(site, claims);
        }

        @Override
        public void readLease(String id) {
            long askedAt = Monotonic.micros();
            Request request = new Request.Get(id, true);
            cluster.askHome(
                    id,
                    request,
                    Deadline.after(ClusterRouter.VIEW_TIMEOUT_MS),
                    answer -> overhear(request, answer, askedAt));
        }

        @Override
        public void checkLeases(List<String> ids) {
            Estate estate = cluster.estate();
            Map<Integer, List<String>> byHome = new TreeMap<>();
            for (String id : ids) {
                if (estate.has(Capability.JOINT_LEASE_CHECKS) && estate.knowsHomeOf(id)) {
                    byHome.computeIfAbsent(estate.homeOf(id), cell -> new ArrayList<>())
                            .add(id);
                } else {
                    readLease(id);
                }
            }
            byHome.forEach(this::check);
        }

        /** With no answer they keep their spare, as after a lost read, and are checked again. */
        private void check(int home, List<String> ids) {
            var unused = cluster.ask(home, new Request.CheckLeases(ids), Deadline.after(ClusterRouter.VIEW_TIMEOUT_MS))
                    .thenAccept(answer -> {
                        if (answer instanceof Answer.NotHeld ended) {
                            ended.ids().forEach(this::readLease);
                        } else if (answer instanceof Answer.Gone || answer instanceof Answer.Misdirected) {
                            ids.forEach(this::readLease);
                        }
                    });
        }

        @Override
        public void note(SpareNote note) {
            notes.add(note);
        }

        @Override
        public void deposit(List<SpareMessage.Terms> terms) {
            Estate estate = cluster.estate();
            terms.stream()
                    .filter(one -> estate.knowsHomeOf(one.id()))
                    .collect(Collectors.groupingBy(one -> SlowReads.depositSite(one.id(), estate)))
                    .forEach((site, some) -> switchboard.sendToAgents(site, new SpareMessage.Deposit(some)));
        }

        @Override
        public void forgotten(String id) {
            Kept was = kept.remove(id);
            if (was != null) {
                room.giveBack(was.owner, was.bytes);
                keptBytes.addAndGet(-was.bytes);
            }
        }
    }
}
