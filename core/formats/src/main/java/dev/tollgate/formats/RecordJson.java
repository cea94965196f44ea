package dev.tollgate.formats;

import static dev.tollgate.formats.JsonWriter.literal;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.QueryRecord;
import java.util.List;
import java.util.stream.Stream;

/**
 * Writes a record in a third of Jackson's time. The model's annotations define the form, and {@code JsonWriterTest}
 * holds this to them byte for byte.
 */
final class RecordJson {
    private static final byte[] ID = literal("{'id':");
    private static final byte[] ADMIT = literal("'decision':'admit'");
    private static final byte[] LATER_ID = literal(",'id':");
    private static final byte[] PARTS = literal(",'placement':{'parts':[");
    private static final byte[] INPUT = literal("{'input':");
    private static final byte[] SHARE = literal(",'share':");
    private static final byte[] SITE = literal(",'site':");
    private static final byte[] ROUTE = literal(",'route':");
    private static final byte[] RESULT_ROUTE = literal(",'result_route':");
    private static final byte[] MILLICORES = literal("],'reserved':{'millicores':");
    private static final byte[] KBPS = literal(",'kbps':");
    private static final byte[] RESOURCES = literal(",'resources':");
    private static final byte[] USD = literal("},'usd':");
    private static final byte[] FLOOR = literal(",'floor':");
    private static final byte[] FINISH_WITHIN = literal(",'deadline':{'finish_within_s':");
    private static final byte[] RANK = literal(",'rank':");
    private static final byte[] SHORTEST = literal(",'shortest_s':");
    private static final byte[] PREEMPTIBLE = literal(",'preemptible':{'rank':");
    private static final byte[] CAN_SLOW = literal(",'can_slow':true}");
    private static final byte[] CANNOT_SLOW = literal(",'can_slow':false}");
    private static final byte[] COST = literal("},'cost':");
    private static final byte[] THRESHOLD = literal(",'threshold':");
    private static final byte[] UNRESERVED = literal(",'unreserved':true");
    private static final byte[] MAY_RUN = literal(",'may_run':true");
    private static final byte[] MAY_NOT_RUN = literal(",'may_run':false");
    private static final byte[] STATE = literal(",'lease':{'state':");
    private static final byte[] REMAINING = literal(",'remaining_s':");
    private static final byte[] DOWN = literal(",'down':");
    private static final byte[] HOLDER = literal(",'resumed':{'holder':");
    private static final byte[] WAIT = literal(",'wait_s':");
    private static final byte[] LINE = literal(",'line':{'first':");
    private static final byte[] PREEMPTED = literal(",'preempted':{'reason':");
    private static final byte[] PREEMPTED_AT = literal(",'at':");
    private static final byte[] BILLED = literal(",'billed_usd':");
    private static final byte[] REPLACEMENTS = literal(",'replacements':");
    private static final byte[] SITES = literal(",'sites':");
    private static final byte[] CLAIMED = literal(",'claimed_usd':");
    private static final byte[] REJECT = literal("'decision':'reject'");
    private static final byte[] REASON = literal(",'reason':");
    private static final byte[] RETRYABLE = literal(",'retryable':true");
    private static final byte[] NOT_RETRYABLE = literal(",'retryable':false");
    private static final byte[] VALUE_NEEDED = literal(",'value_needed':");
    private static final byte[] BLOCKED_BY = literal(",'blocked_by':[");
    private static final byte[] RESOURCE = literal("{'resource':");
    private static final byte[] NEEDED = literal(",'needed':");
    private static final byte[] FREE = literal(",'free':");
    private static final byte[] MESSAGE = literal("],'message':");

    private static final byte[][] STATES =
            Stream.of(Lease.State.values()).map(Json::bytes).toArray(byte[][]::new);

    private RecordJson() {}

    static void write(JsonWriter out, QueryRecord record) {
        boolean admitted = record.decision() instanceof Decision.Admission;
        out.raw(ID).text(record.id()).raw(',').raw(admitted ? ADMIT : REJECT);
        writeFields(out, record.decision());
        out.raw(admitted && record.mayRun() ? MAY_RUN : MAY_NOT_RUN);
        if (admitted && record.lease() != null) {
            write(out, record.lease());
        }
        out.raw('}');
    }

    static void write(JsonWriter out, Decision decision) {
        out.raw('{').raw(decision instanceof Decision.Admission ? ADMIT : REJECT);
        writeFields(out.raw(LATER_ID).text(decision.id()), decision);
        out.raw('}');
    }

    /** All but its kind and its ID, each after a comma. */
    private static void writeFields(JsonWriter out, Decision decision) {
        if (decision instanceof Decision.Admission admission) {
            write(out, admission.placement());
            out.raw(COST).number(admission.cost()).raw(THRESHOLD).number(admission.threshold());
        } else if (decision instanceof Decision.Rejection rejection) {
            writeRejection(out, rejection);
        }
    }

    private static void write(JsonWriter out, Placement placement) {
        out.raw(PARTS);
        List<Placement.Part> parts = placement.parts();
        for (int index = 0; index < parts.size(); index++) {
            Placement.Part part = parts.get(index);
            out.separate(index).raw(INPUT).whole(part.input());
            out.raw(SHARE).number(part.share()).raw(SITE).text(part.site());
            out.raw(ROUTE).texts(part.route());
            out.raw(RESULT_ROUTE).texts(part.resultRoute()).raw('}');
        }
        out.raw(MILLICORES).map(placement.reserved().millicores(), JsonWriter::whole);
        out.raw(KBPS).map(placement.reserved().kbps(), JsonWriter::whole);
        if (!placement.reserved().resources().isEmpty()) {
            out.raw(RESOURCES)
                    .map(placement.reserved().resources(), (each, amounts) -> each.map(amounts, JsonWriter::number));
        }
        out.raw(USD).number(placement.usd());
        if (placement.floor() != 1) {
            out.raw(FLOOR).number(placement.floor());
        }
        Placement.Deadline deadline = placement.deadline();
        if (deadline != null) {
            out.raw(FINISH_WITHIN).number(deadline.finishWithinS()).raw(RANK).number(deadline.rank());
            out.raw(SHORTEST).number(deadline.shortestS()).raw('}');
        }
        Placement.Preemptible preemptible = placement.preemptible();
        if (preemptible != null) {
            out.raw(PREEMPTIBLE).number(preemptible.rank()).raw(preemptible.canSlow() ? CAN_SLOW : CANNOT_SLOW);
        }
    }

    @SuppressWarnings("EnumOrdinal") // The table is made from the enum.
    static void write(JsonWriter out, Lease.State state) {
        out.raw(STATES[state.ordinal()]);
    }

    private static void write(JsonWriter out, Lease lease) {
        write(out.raw(STATE), lease.state());
        out.raw(REMAINING).number(lease.remainingS());
        if (!lease.down().isEmpty()) {
            out.raw(DOWN).texts(lease.down());
        }
        Lease.Resumed resumed = lease.resumed();
        if (resumed != null) {
            out.raw(HOLDER)
                    .text(resumed.holder())
                    .raw(WAIT)
                    .number(resumed.waitS())
                    .raw('}');
        }
        Lease.Line line = lease.line();
        if (line != null) {
            out.raw(LINE).text(line.first()).raw(BILLED).number(line.billedUsd());
            out.raw(REPLACEMENTS).whole(line.replacements());
            out.raw(SITES).texts(line.sites()).raw('}');
        }
        if (lease.claimedUsd() != null) {
            out.raw(CLAIMED).number(lease.claimedUsd());
        }
        Lease.Preempted preempted = lease.preempted();
        if (preempted != null) {
            out.raw(PREEMPTED)
                    .text(preempted.reason())
                    .raw(PREEMPTED_AT)
                    .text(preempted.at())
                    .raw('}');
        }
        if (lease.unreserved()) {
            out.raw(UNRESERVED);
        }
        out.raw('}');
    }

    private static void writeRejection(JsonWriter out, Decision.Rejection rejection) {
        out.raw(REASON).text(rejection.reason()).raw(rejection.retryable() ? RETRYABLE : NOT_RETRYABLE);
        if (rejection.valueNeeded() != null) {
            out.raw(VALUE_NEEDED).number(rejection.valueNeeded());
        }
        out.raw(BLOCKED_BY);
        List<Decision.Blocker> blockers = rejection.blockedBy();
        for (int index = 0; index < blockers.size(); index++) {
            Decision.Blocker blocker = blockers.get(index);
            out.separate(index).raw(RESOURCE).text(blocker.resource());
            out.raw(NEEDED).whole(blocker.needed()).raw(FREE).whole(blocker.free());
            out.raw('}');
        }
        out.raw(MESSAGE).text(rejection.message());
    }
}
