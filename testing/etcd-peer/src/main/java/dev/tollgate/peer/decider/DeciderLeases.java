package dev.tollgate.peer.decider;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Reasons;
import dev.tollgate.placement.Pricing;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads, renews and ends reservations. */
final class DeciderLeases {
    private final Pricing pricing;
    private final Cache cache;
    private final Writer writer;
    private final Clock clock;

    DeciderLeases(Pricing pricing, Cache cache, Writer writer, Clock clock) {
        this.pricing = pricing;
        this.cache = cache;
        this.writer = writer;
        this.clock = clock;
    }

    void get(String id, Consumer<Answer> reply) {
        writer.add(transaction -> answer(id, transaction.read(id), transaction, reply));
    }

    void renew(String id, Consumer<Answer> reply) {
        writer.add(transaction -> {
            Known known = transaction.read(id);
            if (known == null || known.state().held()) {
                return answer(id, known == null ? null : transaction.renew(known), transaction, reply);
            }
            QueryRecord ended = known.record(transaction.wallMs);
            return () -> reply.accept(new Answer.Conflict(ended));
        });
    }

    void end(String id, Lease.State cause, @Nullable Actual actual, Consumer<Answer> reply) {
        writer.add(transaction -> {
            Known known = transaction.read(id);
            if (known == null && cause == Lease.State.CANCELLED) {
                return answer(id, transaction.reject(null, cancelled(id)), transaction, reply);
            } else if (known == null || !known.state().held()) {
                return answer(id, known, transaction, reply);
            }
            Runnable answer = answer(id, transaction.end(known, cause, actual), transaction, reply);
            return () -> {
                pricing.released(
                        requireNonNull(known.query()),
                        ((Decision.Admission) known.decision()).placement(),
                        clock.lastS());
                answer.run();
            };
        });
    }

    /** Reading an overdue lease ends it, unless another decider has renewed it meanwhile. */
    void expireOverdue() {
        long wallMs = System.currentTimeMillis();
        for (Known known : cache.unsettled()) {
            if (known.state().held() && known.state().deadlineMs() <= wallMs) {
                get(known.decision().id(), unheard -> {});
            }
        }
    }

    private static Runnable answer(String id, @Nullable Known known, Transaction transaction, Consumer<Answer> reply) {
        Answer answer = known == null ? new Answer.Unknown(id) : new Answer.Recorded(known.record(transaction.wallMs));
        return () -> reply.accept(answer);
    }

    private static Decision.Rejection cancelled(String id) {
        return new Decision.Rejection(
                id, Reasons.CANCELLED, false, null, List.of(), "The ID was cancelled before it was decided.");
    }
}
