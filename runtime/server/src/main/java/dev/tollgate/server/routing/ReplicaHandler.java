package dev.tollgate.server.routing;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Json;
import dev.tollgate.formats.JsonWriter;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Recipient;
import dev.tollgate.replica.HeapShare;
import dev.tollgate.replica.ReadingDesk;
import dev.tollgate.replica.store.Position;
import dev.tollgate.server.usage.UsageRange;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves what any node, this one too, brings to the replica in this process. */
final class ReplicaHandler {
    private static final int FULL_PAGE_BYTES = 4 << 20;
    private static final byte[] PAGE_END = JsonWriter.literal("]}");
    private static final Answer STILL_SUMMING = new Answer.Overloaded(Usage.STILL_SUMMING);
    private static final long MIB = 1 << 20;
    private static final String SOME_NODE = "another node";

    private final String name;
    private final int cell;
    private final LocalReplica replica;
    private final ReadingDesk pages = new ReadingDesk("pages of events", 64);
    private final ReadingDesk usage = new ReadingDesk("usage reports", 4);
    private final BulkyMessages requests =
            new BulkyMessages(Math.max(64 * MIB, Runtime.getRuntime().maxMemory() / 8));
    private final BulkyMessages reports = new BulkyMessages(32 * MIB);

    /** Few, since answers to renewals may queue behind them. */
    private final BulkyMessages answers = new BulkyMessages(16 * MIB);

    /** For each open submit whose node wants to hear if it waits, by its asker's number. */
    private final Map<Long, Runnable> notices = new ConcurrentHashMap<>();

    private volatile boolean hasServed;

    ReplicaHandler(String name, int cell, LocalReplica replica) {
        this.name = name;
        this.cell = cell;
        this.replica = replica;
    }

    void receive(Envelope envelope, WayBack back) {
        if (envelope instanceof Envelope.Ask ask) {
            serve(ask, back);
        } else if (envelope instanceof Envelope.Tell tell) {
            replica.receive(tell.message());
            if (tell.message() instanceof Message.Gossip) {
                correct(back);
            }
        } else if (envelope instanceof Envelope.WhoLeads question) {
            witnessed(Objects.requireNonNullElse(question.node(), SOME_NODE), question.seen());
            sayIfLeading(question, back);
        } else {
            throw new IllegalArgumentException("A replica cannot take " + envelope.getClass());
        }
    }

    void sayIfLeading(Envelope.WhoLeads question, WayBack back) {
        if (name.equals(replica.leader())) {
            serveOnceIfOfNewLog(question.seen());
            back.send(new Envelope.Leads(
                    cell, name, true, replica.obstacle() == null ? committed() : null, replica.inForce()));
        }
    }

    void tellThatItWaits(Request.Asker asker) {
        Runnable notice = notices.remove(asker.number());
        if (notice != null) {
            notice.run();
        }
    }

    void heapReported(String otherReplica, long bytes) {
        HeapShare share = replica.heapShare();
        if (share != null) {
            share.reported(otherReplica, bytes);
        }
    }

    @Nullable
    Estate estate() {
        return replica.estate();
    }

    void stopReading() {
        pages.close();
        usage.close();
    }

    private void witnessed(String node, Envelope.@Nullable Commit seen) {
        if (seen != null && seen.cell() == cell) {
            replica.witnessed(node, new Position(seen.term(), seen.index()), seen.stamp());
        }
    }

    /** A cell on old disks elects a leader and refuses everything. Its entries must not be held against the right disks. */
    private Envelope.@Nullable Commit committed() {
        return hasServed ? replica.lastCommit(cell) : null;
    }

    /** Whether a node that has seen this may belong to a copy of the cluster. */
    boolean mayBeOfAnotherLog(Envelope.@Nullable Commit seen) {
        return seen != null
                && seen.cell() == cell
                && (seen.partsFrom(replica.lastCommit(cell))
                        || (replica.generation() == Recipient.UNKNOWN_GENERATION
                                && seen.generation() != Recipient.UNKNOWN_GENERATION));
    }

    /** Its first commit tells other nodes of an override. Until then messages may be dropped, so it asks itself. */
    private void serveOnceIfOfNewLog(Envelope.@Nullable Commit seen) {
        if (!hasServed && replica.lastCommit(cell).partsFrom(seen)) {
            replica.request(new Request.Sync(), this::noteServed);
        }
    }

    private void noteServed(Answer answer) {
        if (!hasServed && !(answer instanceof Answer.Unavailable || answer instanceof Answer.Overloaded)) {
            hasServed = true;
        }
    }

    private void serve(Envelope.Ask ask, WayBack back) {
        if (ask.cell() != cell) {
            back.send(new Envelope.Declined(ask.cell(), ask.call(), name, name + " is a replica of another cell."));
            return;
        }
        witnessed(SOME_NODE, ask.seen());
        Runnable giveBack = requests.take(ask.request());
        if (giveBack == null) {
            reply(ask, BulkyMessages.NO_ROOM, null, back);
            return;
        }
        Runnable forgetNotice = keepNotice(ask, back);
        replica.request(ask.request(), answer -> {
            giveBack.run();
            forgetNotice.run();
            noteServed(answer);
            if (answer instanceof Answer.Unavailable unavailable) {
                back.send(new Envelope.Declined(cell, ask.call(), name, unavailable.why()));
                correct(back);
            } else if (ask.events() != null && answer instanceof Answer.Synced synced) {
                readPage(ask, ask.events(), synced, back);
            } else {
                reply(ask, answer, null, back);
            }
        });
    }

    private Runnable keepNotice(Envelope.Ask ask, WayBack back) {
        Request.Asker asker =
                ask.tellIfItWaits() && ask.request() instanceof Request.Submit submit ? submit.asker() : null;
        if (asker == null) {
            return () -> {};
        }
        Runnable notice = () -> back.send(new Envelope.Waits(cell, ask.call()));
        notices.put(asker.number(), notice);
        return () -> notices.remove(asker.number(), notice);
    }

    /** Tells a node that has taken this replica for the leader, if that was wrong. */
    private void correct(WayBack back) {
        String leader = replica.leader();
        if (leader != null && !leader.equals(name)) {
            back.send(new Envelope.Leads(cell, leader, false, null, null));
        }
    }

    private void readPage(Envelope.Ask ask, Envelope.EventRange range, Answer.Synced synced, WayBack back) {
        UsageRange sums = range.usage();
        Consumer<Answer> refuse = answer -> reply(ask, answer, null, back);
        if (sums == null) {
            pages.read(() -> reply(ask, synced, page(range, CellDate.after(synced)), back), refuse);
        } else {
            usage.read(
                    () -> {
                        Usage.Page rows = historyOf(range).usage(sums);
                        reply(ask, rows == null ? STILL_SUMMING : synced, rows == null ? null : Json.bytes(rows), back);
                    },
                    refuse);
        }
    }

    private HistoryReader historyOf(Envelope.EventRange range) {
        return range.restored() == null ? replica : replica.restored(range.restored());
    }

    private byte[] page(Envelope.EventRange range, Instant now) {
        HistoryReader history = historyOf(range);
        Chronology chronology = history.chronology();
        String dates = Json.text(chronology);
        String start = "{\"now\":\"" + now + "\","
                + (chronology.equals(Chronology.NONE) ? "" : dates.substring(1, dates.length() - 1) + ",")
                + "\"events\":[";
        JsonWriter page = new JsonWriter().raw(start.getBytes(StandardCharsets.UTF_8));
        int count = 0;
        for (List<Event> events = history.events(range.after(), range.limit());
                !events.isEmpty();
                events = history.events(range.after() + count, range.limit() - count)) {
            for (Event event : events) {
                int before = page.size();
                (count == 0 ? page : page.raw(',')).value(event);
                if (count++ > 0 && page.size() + PAGE_END.length > FULL_PAGE_BYTES) {
                    return page.cutTo(before).raw(PAGE_END).take();
                }
            }
        }
        return page.raw(PAGE_END).take();
    }

    private void reply(Envelope.Ask ask, Answer answer, byte @Nullable [] page, WayBack back) {
        Envelope.Reply reply = new Envelope.Reply(cell, ask.call(), answer, page, committed(), replica.inForce());
        Runnable giveBack = (ask.isReport() ? reports : answers).take(ask.request(), reply);
        if (giveBack == null) {
            reply(ask, BulkyMessages.NO_ROOM, null, back);
        } else {
            back.send(reply, giveBack);
        }
    }
}
