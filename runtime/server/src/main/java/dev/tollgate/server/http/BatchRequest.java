package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.formats.Json;
import dev.tollgate.formats.JsonList;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.server.routing.Deadline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One batch. Its ops run side by side, but an op waits for the one before it that names the same ID. */
final class BatchRequest {
    private static final Response TOO_LATE =
            Response.of(new Answer.Unavailable("Earlier ops on this ID used up the batch's time."));

    private final HttpExchange exchange;
    private final QueryEndpoints queries;
    private final Deadline deadline;
    private final List<Supplier<Op>> entries;
    private final BatchResults results;

    BatchRequest(HttpExchange exchange, QueryEndpoints queries) {
        this.exchange = exchange;
        this.queries = queries;
        deadline = exchange.deadline();
        entries = entriesOf(exchange.body());
        if (entries.size() > Limits.BATCH_OPS) {
            throw new HttpRefusal(413, "ops", "has more than " + Limits.BATCH_OPS + " entries. Split the batch.");
        }
        results = new BatchResults(exchange.visit(), entries.size());
    }

    void start() {
        List<Step> firsts = new ArrayList<>();
        Map<String, Step> lastById = new HashMap<>(2 * entries.size());
        Map<Integer, Response> faults = new TreeMap<>();
        boolean allAboutLeases = true;
        for (int index = 0; index < entries.size(); index++) {
            try {
                Step step = new Step(index, entries.get(index).get());
                allAboutLeases &= step.op.isAboutLease();
                Step before = lastById.put(step.op.id(), step);
                if (before == null) {
                    firsts.add(step);
                } else {
                    before.next = step;
                }
            } catch (InvalidInputException | HttpRefusal fault) {
                faults.put(index, HttpFront.failure(fault));
            }
        }
        // The glance at the body can be misled, by escapes in its text.
        exchange.visit().countOps(entries.size(), allAboutLeases);
        faults.forEach((index, fault) -> results.add(index, fault, false));
        entries.clear();
        firsts.forEach(this::run);
        results.flushSoon();
    }

    /** Each gives its op, or throws its own fault. */
    private static List<Supplier<Op>> entriesOf(byte[] body) {
        List<Supplier<Op>> entries = new ArrayList<>();
        List<Op> sound = PlainOps.readIfSound(body);
        if (sound != null) {
            sound.forEach(op -> entries.add(() -> op));
        } else {
            JsonList.split(body, "ops", Limits.BATCH_OPS).forEach(entry -> entries.add(() -> parse(entry)));
        }
        return entries;
    }

    private static Op parse(byte[] entry) {
        if (entry.length > Limits.QUERY_BYTES) {
            throw new HttpRefusal(413, "query", "is over " + Limits.QUERY_BYTES + " bytes. Make it smaller.");
        }
        return Json.parse(entry, Op.class);
    }

    private void run(Step step) {
        queries.run(step.op, exchange.caller(), deadline, response -> finish(step, response));
    }

    private void finish(Step step, Response response) {
        results.add(step.index, response, step.op.isAboutLease());
        Step next = step.next;
        if (next != null) {
            exchange.visit().loop().runOnContext(ignored -> {
                if (deadline.passed()) {
                    finish(next, TOO_LATE);
                } else {
                    run(next);
                }
            });
        }
    }

    private static final class Step {
        final int index;
        final Op op;

        @Nullable
        Step next;

        Step(int index, Op op) {
            this.index = index;
            this.op = op;
        }
    }
}
