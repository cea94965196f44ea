package dev.tollgate.server.routing;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Packer;
import dev.tollgate.formats.Packings;
import dev.tollgate.formats.RecordLayout;
import dev.tollgate.formats.Unpacker;
import dev.tollgate.model.Decision;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.spare.sites.SpareMessage;
import java.nio.charset.StandardCharsets;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The packed form of the packets that every query causes. Smile spells out five nested objects with their names for each,
 * which costs more than planning the query. Here a packet is its kind, its content, the rest of its envelope, and its header.
 * The packets of a batch differ only in their contents and their calls' numbers, so the rest is left out if it repeats.
 * One instance writes, or reads, one frame.
 */
final class PackedPackets {
    private static final RecordLayout<Packet.Header> HEADER = RecordLayout.of(Packet.Header.class);
    private static final RecordLayout<Envelope.Ask> ASK =
            RecordLayout.without(Envelope.Ask.class, "cell", "call", "request", "events");
    private static final RecordLayout<Envelope.Reply> REPLY =
            RecordLayout.without(Envelope.Reply.class, "cell", "call", "answer");
    private static final RecordLayout<Request.Submit> SUBMIT = RecordLayout.without(Request.Submit.class, "query");
    private static final RecordLayout<Answer.Recorded> RECORDED = RecordLayout.without(Answer.Recorded.class, "record");
    private static final RecordLayout<QueryRecord> RECORD = RecordLayout.without(QueryRecord.class, "decision");
    private static final RecordLayout<Decision.Admission> ADMISSION =
            RecordLayout.without(Decision.Admission.class, "id", "placement");
    private static final RecordLayout<Decision.Rejection> REJECTION = RecordLayout.of(Decision.Rejection.class);

    private static final int SAME_HEADER = 1;
    private static final int SAME_REST = 2;
    private static final int FLAG_BITS = 2;

    /** A kind is sent as its place here, so a new one goes at the end. */
    private static final Kind<?>[] KINDS = {
        new Kind<>(Answer.Recorded.class, PackedPackets::writeRecorded, PackedPackets::readRecorded),
        new Kind<>(
                Request.Submit.class, PackedPackets::writeSubmit, in -> SUBMIT.read(in, Packings.queryOf(in.blob()))),
        Kind.of(Request.Complete.class),
        Kind.of(Request.Renew.class),
        Kind.of(Message.Echo.class),
        Kind.of(Message.Crossing.class),
        Kind.of(Message.Probe.class),
        Kind.of(Message.Gossip.class),
        Kind.of(Request.Get.class),
        Kind.of(Request.Cancel.class),
        Kind.of(SpareMessage.Claims.class),
        Kind.of(SpareMessage.Offers.class),
    };

    /** Release 0.6.0 reads only so many of the kinds. */
    private static final int FIRST_KINDS = 8;

    private record Kind<T extends Record>(Class<T> type, BiConsumer<Packer, T> writer, Function<Unpacker, T> reader) {
        static <T extends Record> Kind<T> of(Class<T> type) {
            RecordLayout<T> layout = RecordLayout.of(type);
            return new Kind<>(type, layout::write, layout::read);
        }

        void write(Packer out, Object content) {
            writer.accept(out, type.cast(content));
        }
    }

    private final Packer out = new Packer();
    private Packet.@Nullable Header lastHeader;
    private @Nullable Envelope last;

    /** Null for a packet of another kind. The bytes last until the next call. */
    @Nullable
    Packer pack(Packet.Header header, Envelope envelope) {
        Object content = contentOf(envelope);
        int kind = kindOf(content);
        if (kind == -1) {
            return null;
        }
        boolean sameHeader = header.equals(lastHeader);
        boolean sameRest = envelope.equals(likeTheLast(callOf(envelope), content));
        out.clear();
        out.count(kind << FLAG_BITS | (sameHeader ? SAME_HEADER : 0) | (sameRest ? SAME_REST : 0));
        KINDS[kind].write(out, content);
        if (hasCall(content)) {
            out.count(callOf(envelope));
        }
        if (!sameRest) {
            writeRest(out, envelope);
        }
        if (!sameHeader) {
            HEADER.write(out, header);
        }
        lastHeader = header;
        last = envelope;
        return out;
    }

    Packet unpack(byte[] bytes) {
        Unpacker in = new Unpacker(bytes, 0);
        int start = (int) in.count();
        Object content = KINDS[start >>> FLAG_BITS].reader.apply(in);
        long call = hasCall(content) ? in.count() : 0;
        last = (start & SAME_REST) != 0 ? likeTheLast(call, content) : readRest(in, call, content);
        lastHeader = (start & SAME_HEADER) != 0 ? lastHeader : HEADER.read(in);
        return new Packet(requireNonNull(lastHeader), requireNonNull(last), true);
    }

    /** Whether its packed form waits for {@link dev.tollgate.model.Capability#PACKED_CLAIMS}. */
    static boolean needsPackedClaims(Envelope envelope) {
        return kindOf(contentOf(envelope)) >= FIRST_KINDS;
    }

    /** -1 if it has no packed form. */
    private static int kindOf(Object content) {
        for (int kind = 0; kind < KINDS.length; kind++) {
            if (KINDS[kind].type.isInstance(content)) {
                return kind;
            }
        }
        return -1;
    }

    private static boolean hasCall(Object content) {
        return content instanceof Request || content instanceof Answer;
    }

    /** Null unless the last envelope could carry that content. */
    private @Nullable Envelope likeTheLast(long call, Object content) {
        if (last instanceof Envelope.Ask ask && content instanceof Request request) {
            return new Envelope.Ask(
                    ask.cell(), call, request, null, ask.seen(), ask.featureLevel(), ask.tellIfItWaits());
        }
        return last instanceof Envelope.Reply reply && content instanceof Answer answer
                ? new Envelope.Reply(reply.cell(), call, answer, null, reply.committed(), reply.inForce())
                : null;
    }

    private static long callOf(Envelope envelope) {
        return envelope instanceof Envelope.Ask ask
                ? ask.call()
                : envelope instanceof Envelope.Reply reply ? reply.call() : 0;
    }

    private static Object contentOf(Envelope envelope) {
        if (envelope instanceof Envelope.Ask ask && ask.events() == null) {
            return ask.request();
        } else if (envelope instanceof Envelope.Reply reply) {
            return reply.answer();
        } else if (envelope instanceof Envelope.Spare spare) {
            return spare.message();
        }
        return envelope instanceof Envelope.Tell tell ? tell.message() : envelope;
    }

    private static void writeRest(Packer out, Envelope envelope) {
        if (envelope instanceof Envelope.Ask ask) {
            out.count(ask.cell());
            ASK.write(out, ask);
        } else if (envelope instanceof Envelope.Reply reply) {
            out.count(reply.cell());
            REPLY.write(out, reply);
        }
    }

    private static Envelope readRest(Unpacker in, long call, Object content) {
        if (content instanceof Message message) {
            return new Envelope.Tell(message);
        } else if (content instanceof SpareMessage message) {
            return new Envelope.Spare(message);
        }
        int cell = (int) in.count();
        return content instanceof Request
                ? ASK.read(in, cell, call, content, null)
                : REPLY.read(in, cell, call, content);
    }

    private static void writeSubmit(Packer out, Request.Submit submit) {
        out.blob(Packings.bytesOf(submit.query()));
        SUBMIT.write(out, submit);
    }

    private static void writeRecorded(Packer out, Answer.Recorded answer) {
        Decision decision = answer.record().decision();
        if (decision instanceof Decision.Admission admission) {
            out.count(1);
            out.blob(admission.id().getBytes(StandardCharsets.UTF_8));
            out.blob(Packings.bytesOf(admission.placement()));
            ADMISSION.write(out, admission);
        } else {
            out.count(0);
            REJECTION.write(out, (Decision.Rejection) decision);
        }
        RECORD.write(out, answer.record());
        RECORDED.write(out, answer);
    }

    private static Answer.Recorded readRecorded(Unpacker in) {
        Decision decision = in.count() == 1
                ? ADMISSION.read(in, new String(in.blob(), StandardCharsets.UTF_8), Packings.placementOf(in.blob()))
                : REJECTION.read(in);
        return RECORDED.read(in, RECORD.read(in, decision));
    }
}
