package dev.tollgate.server.routing;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Packer;
import dev.tollgate.formats.Packings;
import dev.tollgate.formats.Unpacker;
import dev.tollgate.ledger.ClockReading;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import java.util.List;

/**
 * The layouts of the envelopes that are nearly all the traffic: requests about an ID, their usual answers, and probes.
 * A new kind or field needs a feature level.
 */
final class PackedEnvelopes {
    /** The kind of every envelope that has no layout here. */
    static final int NONE = 0;

    private static final int SUBMIT = 2;
    private static final int GET = 3;
    private static final int RENEW = 4;
    private static final int COMPLETE = 5;
    private static final int CANCEL = 6;
    private static final int RECORDED = 7;
    private static final int CONFLICT = 8;
    private static final int OVERLOADED = 9;
    private static final int PROBE = 10;
    private static final int CROSSING = 11;
    private static final int ECHO = 12;

    private static final List<Lease.State> LEASE_STATES =
            List.of(Lease.State.HELD, Lease.State.COMPLETED, Lease.State.CANCELLED, Lease.State.EXPIRED);

    private PackedEnvelopes() {}

    static int kindOf(Envelope envelope) {
        if (envelope instanceof Envelope.Ask ask) {
            return ask.events() == null ? kindOf(ask.request()) : NONE;
        } else if (envelope instanceof Envelope.Reply reply) {
            return reply.page() == null ? kindOf(reply.answer()) : NONE;
        }
        return envelope instanceof Envelope.Tell tell ? kindOf(tell.message()) : NONE;
    }

    static void pack(Packer out, Envelope envelope) {
        if (envelope instanceof Envelope.Ask ask) {
            out.count(ask.cell());
            out.count(ask.call());
            pack(out, ask.request());
            out.optional(ask.seen(), PackedEnvelopes::pack);
        } else if (envelope instanceof Envelope.Reply reply) {
            out.count(reply.cell());
            out.count(reply.call());
            pack(out, reply.answer());
            out.optional(reply.committed(), PackedEnvelopes::pack);
        } else {
            pack(out, ((Envelope.Tell) envelope).message());
        }
    }

    static Envelope envelope(int kind, Unpacker in) {
        return switch (kind) {
            case SUBMIT, GET, RENEW, COMPLETE, CANCEL ->
                new Envelope.Ask(
                        (int) in.count(), in.count(), request(kind, in), null, in.optional(PackedEnvelopes::commit));
            case RECORDED, CONFLICT, OVERLOADED ->
                new Envelope.Reply(
                        (int) in.count(), in.count(), answer(kind, in), null, in.optional(PackedEnvelopes::commit));
            case PROBE, CROSSING, ECHO -> new Envelope.Tell(message(kind, in));
            default -> throw new IllegalArgumentException("A packed message has the unknown kind " + kind);
        };
    }

    private static int kindOf(Message message) {
        if (message instanceof Message.Echo) {
            return ECHO;
        } else if (message instanceof Message.Crossing) {
            return CROSSING;
        }
        return message instanceof Message.Probe probe && probe.reservations() == null ? PROBE : NONE;
    }

    private static int kindOf(Request request) {
        if (request instanceof Request.Submit) {
            return SUBMIT;
        } else if (request instanceof Request.Complete) {
            return COMPLETE;
        } else if (request instanceof Request.Renew) {
            return RENEW;
        } else if (request instanceof Request.Get) {
            return GET;
        }
        return request instanceof Request.Cancel ? CANCEL : NONE;
    }

    private static int kindOf(Answer answer) {
        if (answer instanceof Answer.Recorded) {
            return RECORDED;
        } else if (answer instanceof Answer.Conflict) {
            return CONFLICT;
        }
        return answer instanceof Answer.Overloaded ? OVERLOADED : NONE;
    }

    private static void pack(Packer out, Request request) {
        if (request instanceof Request.Submit submit) {
            out.framed(submit.query(), Packings::pack);
            out.count(submit.timeoutMs());
            out.count(submit.waitedMs());
        } else if (request instanceof Request.Complete complete) {
            out.text(complete.id());
            out.optional(complete.actual(), Packings::pack);
        } else {
            out.text(((Request.OfId) request).id());
        }
    }

    private static Request request(int kind, Unpacker in) {
        return switch (kind) {
            case SUBMIT -> new Request.Submit(in.framed(Packings::query), in.count(), in.count());
            case GET -> new Request.Get(in.text());
            case RENEW -> new Request.Renew(in.text());
            case COMPLETE -> new Request.Complete(in.text(), in.optional(Packings::actual));
            default -> new Request.Cancel(in.text());
        };
    }

    private static void pack(Packer out, Answer answer) {
        if (answer instanceof Answer.Recorded recorded) {
            pack(out, recorded.record());
        } else if (answer instanceof Answer.Conflict conflict) {
            pack(out, conflict.record());
        } else {
            out.text(((Answer.Overloaded) answer).why());
        }
    }

    private static Answer answer(int kind, Unpacker in) {
        return switch (kind) {
            case RECORDED -> new Answer.Recorded(record(in));
            case CONFLICT -> new Answer.Conflict(record(in));
            default -> new Answer.Overloaded(in.name());
        };
    }

    private static void pack(Packer out, QueryRecord record) {
        out.text(record.id());
        Packings.pack(out, record.decision());
        out.optional(record.lease(), PackedEnvelopes::pack);
    }

    private static QueryRecord record(Unpacker in) {
        return new QueryRecord(Packings.decision(in, in.text()), in.optional(PackedEnvelopes::lease));
    }

    private static void pack(Packer out, Lease lease) {
        out.count(LEASE_STATES.indexOf(lease.state()));
        out.number(lease.remainingS());
        out.texts(lease.down());
    }

    private static Lease lease(Unpacker in) {
        return new Lease(LEASE_STATES.get((int) in.count()), in.number(), in.names());
    }

    private static void pack(Packer out, Envelope.Commit commit) {
        out.count(commit.cell());
        out.count(commit.term());
        out.count(commit.index());
    }

    private static Envelope.Commit commit(Unpacker in) {
        return new Envelope.Commit((int) in.count(), in.count(), in.count());
    }

    private static void pack(Packer out, Message message) {
        if (message instanceof Message.Probe probe) {
            out.text(probe.replyTo());
            out.count(probe.epoch());
            out.count(probe.nonce());
            out.texts(probe.neighbours());
        } else if (message instanceof Message.Crossing crossing) {
            out.text(crossing.replyTo());
            out.count(crossing.epoch());
            out.count(crossing.nonce());
            out.text(crossing.from());
        } else if (message instanceof Message.Echo echo) {
            out.count(echo.epoch());
            out.count(echo.nonce());
            out.text(echo.from());
            out.text(echo.to());
            out.count(echo.healthyMillicores());
            out.optional(echo.clock(), PackedEnvelopes::pack);
        }
    }

    private static Message message(int kind, Unpacker in) {
        return switch (kind) {
            case PROBE -> new Message.Probe(in.name(), in.count(), in.count(), in.names(), null);
            case CROSSING -> new Message.Crossing(in.name(), in.count(), in.count(), in.name());
            default ->
                new Message.Echo(
                        in.count(),
                        in.count(),
                        in.name(),
                        in.name(),
                        in.count(),
                        in.optional(PackedEnvelopes::reading));
        };
    }

    private static void pack(Packer out, ClockReading reading) {
        out.count(reading.clock());
        out.count(reading.micros());
    }

    private static ClockReading reading(Unpacker in) {
        return new ClockReading(in.count(), in.count());
    }
}
