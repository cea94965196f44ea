package dev.tollgate.server.routing;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.formats.Json;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.model.Event;
import dev.tollgate.replica.store.Position;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves what any node, this one too, brings to the replica in this process. */
final class ReplicaHandler {
    private static final int FULL_PAGE_BYTES = 4 << 20;
    private static final int MAX_PAGE_READS = 64;
    private static final String SOME_NODE = "another node";

    private final Vertx vertx;
    private final String name;
    private final int cell;
    private final LocalReplica replica;
    private final Semaphore pageReads = new Semaphore(MAX_PAGE_READS);
    private volatile boolean hasServed;

    ReplicaHandler(Vertx vertx, String name, int cell, LocalReplica replica) {
        this.vertx = vertx;
        this.name = name;
        this.cell = cell;
        this.replica = replica;
    }

    void receive(Envelope envelope, Consumer<Envelope> back) {
        if (envelope instanceof Envelope.Ask ask) {
            serve(ask, back);
        } else if (envelope instanceof Envelope.Tell tell) {
            replica.receive(tell.message());
            if (tell.message() instanceof Message.Gossip) {
                correct(back);
            }
        } else if (envelope instanceof Envelope.WhoLeads question) {
            witnessed(Objects.requireNonNullElse(question.node(), SOME_NODE), question.seen());
            if (name.equals(replica.leader())) {
                back.accept(new Envelope.Leads(cell, name, true, replica.obstacle() == null ? committed() : null));
            }
        } else {
            throw new IllegalArgumentException("A replica cannot take " + envelope.getClass());
        }
    }

    private void witnessed(String node, Envelope.@Nullable Commit seen) {
        if (seen != null && seen.cell() == cell) {
            replica.witnessed(node, new Position(seen.term(), seen.index()), seen.stamp());
        }
    }

    /** A cell on old disks elects a leader and refuses everything. Its entries must not be held against the right disks. */
    private Envelope.@Nullable Commit committed() {
        Position entry = replica.committed();
        return hasServed ? new Envelope.Commit(cell, entry.term(), entry.index(), replica.stampOf(entry.term())) : null;
    }

    private void serve(Envelope.Ask ask, Consumer<Envelope> back) {
        if (ask.cell() != cell) {
            back.accept(new Envelope.Declined(ask.cell(), ask.call(), name, name + " is a replica of another cell."));
            return;
        }
        witnessed(SOME_NODE, ask.seen());
        replica.request(ask.request(), answer -> {
            if (!hasServed && !(answer instanceof Answer.Unavailable || answer instanceof Answer.Overloaded)) {
                hasServed = true;
            }
            if (answer instanceof Answer.Unavailable unavailable) {
                back.accept(new Envelope.Declined(cell, ask.call(), name, unavailable.why()));
                correct(back);
            } else if (ask.events() != null && answer instanceof Answer.Synced) {
                readPage(ask, ask.events(), answer, back);
            } else {
                back.accept(reply(ask, answer, null));
            }
        });
    }

    /** Tells a node that has taken this replica for the leader, if that was wrong. */
    private void correct(Consumer<Envelope> back) {
        String leader = replica.leader();
        if (leader != null && !leader.equals(name)) {
            back.accept(new Envelope.Leads(cell, leader, false, null));
        }
    }

    private void readPage(Envelope.Ask ask, Envelope.EventRange range, Answer synced, Consumer<Envelope> back) {
        if (!pageReads.tryAcquire()) {
            back.accept(reply(ask, new Answer.Overloaded(MAX_PAGE_READS + " pages of events are being read."), null));
            return;
        }
        Envelope.UsageRange usage = range.usage();
        vertx.executeBlocking(() -> usage == null ? page(range) : sums(usage), false)
                .onComplete(read -> {
                    pageReads.release();
                    if (read.succeeded() && read.result() == null) {
                        back.accept(
                                reply(ask, new Answer.Overloaded("The cell is still summing up its history."), null));
                        return;
                    }
                    back.accept(
                            read.succeeded()
                                    ? reply(ask, synced, read.result())
                                    : reply(
                                            ask,
                                            new Answer.Unavailable("The history cannot be read: " + read.cause()),
                                            null));
                });
    }

    private byte @Nullable [] sums(Envelope.UsageRange range) throws IOException {
        Usage usage = replica.usage(range.from(), range.to());
        return usage == null
                ? null
                : Json.bytes(new Usage.Rows(range.by().stream()
                        .flatMap(by -> usage.rows(by).stream())
                        .toList()));
    }

    private byte[] page(Envelope.EventRange range) {
        Buffer page = Buffer.buffer("{\"events\":[");
        int count = 0;
        for (List<Event> events = replica.events(range.after(), range.limit());
                !events.isEmpty();
                events = replica.events(range.after() + count, range.limit() - count)) {
            for (Event event : events) {
                byte[] json = Json.bytes(event);
                if (count > 0 && page.length() + json.length + ",]}".length() > FULL_PAGE_BYTES) {
                    return page.appendString("]}").getBytes();
                }
                page.appendString(count++ == 0 ? "" : ",").appendBytes(json);
            }
        }
        return page.appendString("]}").getBytes();
    }

    private Envelope.Reply reply(Envelope.Ask ask, Answer answer, byte @Nullable [] page) {
        return new Envelope.Reply(ask.cell(), ask.call(), answer, page, committed());
    }
}
