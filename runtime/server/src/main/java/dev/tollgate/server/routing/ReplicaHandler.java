package dev.tollgate.server.routing;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.formats.Json;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.model.Event;
import dev.tollgate.replica.HeapShare;
import dev.tollgate.replica.ReadingDesk;
import dev.tollgate.replica.store.Position;
import dev.tollgate.server.usage.UsageRange;
import io.vertx.core.buffer.Buffer;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves what any node, this one too, brings to the replica in this process. */
final class ReplicaHandler {
    private static final int FULL_PAGE_BYTES = 4 << 20;
    private static final Answer STILL_SUMMING = new Answer.Overloaded(Usage.STILL_SUMMING);
    private static final String SOME_NODE = "another node";

    private final String name;
    private final int cell;
    private final LocalReplica replica;
    private final ReadingDesk pages = new ReadingDesk("pages of events", 16);
    private final ReadingDesk usage = new ReadingDesk("usage reports", 4);
    private volatile boolean hasServed;

    ReplicaHandler(String name, int cell, LocalReplica replica) {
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

    void heapReported(String otherReplica, long bytes) {
        HeapShare share = replica.heapShare();
        if (share != null && bytes > 0) {
            share.reported(otherReplica, bytes);
        }
    }

    void stopReading() {
        pages.close();
        usage.close();
    }

    private void witnessed(String node, Envelope.@Nullable Commit seen) {
        if (seen != null && seen.cell() == cell) {
            replica.witnessed(node, new Position(seen.term(), seen.index()));
        }
    }

    /** A cell on old disks elects a leader and refuses everything. Its entries must not be held against the right disks. */
    private Envelope.@Nullable Commit committed() {
        Position entry = replica.committed();
        return hasServed ? new Envelope.Commit(cell, entry.term(), entry.index()) : null;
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
        UsageRange sums = range.usage();
        Consumer<Answer> refuse = answer -> back.accept(reply(ask, answer, null));
        if (sums == null) {
            pages.read(() -> back.accept(reply(ask, synced, page(range))), refuse);
        } else {
            usage.read(
                    () -> {
                        Usage.Page rows = replica.usage(sums);
                        back.accept(
                                rows == null ? reply(ask, STILL_SUMMING, null) : reply(ask, synced, Json.bytes(rows)));
                    },
                    refuse);
        }
    }

    private byte[] page(Envelope.EventRange range) {
        Buffer page = Buffer.buffer("{\"events\":[");
        String separator = "";
        for (Event event : replica.events(range.after(), range.limit())) {
            page.appendString(separator).appendBytes(Json.bytes(event));
            separator = ",";
            if (page.length() >= FULL_PAGE_BYTES) {
                break;
            }
        }
        return page.appendString("]}").getBytes();
    }

    private Envelope.Reply reply(Envelope.Ask ask, Answer answer, byte @Nullable [] page) {
        return new Envelope.Reply(ask.cell(), ask.call(), answer, page, committed());
    }
}
