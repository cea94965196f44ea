package dev.tollgate.peer.decider;

import dev.tollgate.admission.Answer;
import dev.tollgate.ledger.Claims;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Reasons;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Pricing;
import dev.tollgate.placement.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes each query through its plan and its proofs to a transaction. Of two with one ID, etcd lets the first win. */
final class Submissions {
    private static final int MAX_PLANS = 4;

    private final Map<String, Attempt> undecided = new HashMap<>();
    private final Estate estate;
    private final Pricing pricing;
    private final Planner planner;
    private final DeciderUsage usage;
    private final Cache cache;
    private final Proofs proofs;
    private final Writer writer;
    private final Clock clock;

    Submissions(
            Estate estate,
            Pricing pricing,
            DeciderUsage usage,
            Cache cache,
            Proofs proofs,
            Writer writer,
            Clock clock) {
        this.estate = estate;
        this.pricing = pricing;
        this.usage = usage;
        this.cache = cache;
        this.proofs = proofs;
        this.writer = writer;
        this.clock = clock;
        planner = pricing.newPlanner();
    }

    /** The query must have arrived before {@code arrivedAt}. */
    void submit(Query query, long arrivedAt, Consumer<Answer> reply) {
        try {
            estate.checkSites(query);
        } catch (InvalidInputException fault) {
            reply.accept(new Answer.Invalid(fault.field(), fault.problem()));
            return;
        }
        Attempt attempt = new Attempt(query, arrivedAt, reply);
        Attempt first = undecided.get(query.id());
        if (first != null) {
            first.repeats.add(attempt);
        } else if (cache.get(query.id()) == null) {
            undecided.put(query.id(), attempt);
            attempt.plan();
        } else {
            writer.add(attempt::repeat);
        }
    }

    private final class Attempt {
        private final Query query;
        private final Consumer<Answer> reply;
        private final List<Attempt> repeats = new ArrayList<>(0);
        private long provenSince;
        private int plans;
        private @Nullable Claims booked;

        Attempt(Query query, long arrivedAt, Consumer<Answer> reply) {
            this.query = query;
            this.reply = reply;
            provenSince = arrivedAt;
        }

        void plan() {
            plans++;
            Verdict verdict = planner.plan(query, query.value(), usage);
            if (plans == 1) {
                Claims claims = verdict instanceof Verdict.Place place
                        ? Transaction.claimsOf(estate, query, place.admission())
                        : Claims.NONE;
                pricing.planned(query, query.value(), verdict, claims.resources(), clock.lastS());
            }
            if (verdict instanceof Verdict.Place place) {
                book(place.admission());
            } else {
                Decision.Rejection rejection = ((Verdict.Refuse) verdict).rejection();
                pricing.refused(query, query.value(), rejection, clock.lastS());
                reject(rejection);
            }
        }

        @Nullable
        Runnable repeat(Transaction transaction) {
            Known known = transaction.read(query.id());
            if (known == null) {
                plan();
                return null;
            }
            return answer(known, transaction);
        }

        private void book(Decision.Admission admission) {
            Claims claims = Transaction.claimsOf(estate, query, admission);
            booked = claims;
            DeciderUsage.add(usage.booked, claims, 1);
            provenSince = Math.max(provenSince, clock.micros() - Proofs.MAX_AGE / 4);
            proofs.require(admission.placement(), provenSince, alive -> {
                if (alive) {
                    writer.add(transaction -> admit(transaction, admission, claims));
                } else {
                    planAgain(Reasons.UNREACHABLE);
                }
            });
        }

        private @Nullable Runnable admit(Transaction transaction, Decision.Admission admission, Claims claims) {
            unbook();
            Known earlier = transaction.read(query.id());
            if (earlier != null) {
                return answer(earlier, transaction);
            }
            boolean fresh = clock.micros() - provenSince <= Proofs.MAX_AGE;
            if (!fresh || !usage.fits(claims)) {
                planAgain(fresh ? Reasons.NO_CAPACITY : Reasons.UNREACHABLE);
                return null;
            }
            Runnable answer = answer(transaction.admit(query, admission, claims), transaction);
            return () -> {
                pricing.admitted(query, admission.placement(), clock.lastS());
                answer.run();
            };
        }

        private void planAgain(String reason) {
            unbook();
            if (plans < MAX_PLANS) {
                plan();
            } else {
                reject(new Decision.Rejection(
                        query.id(), reason, true, null, List.of(), "Every plan fell through. Try later."));
            }
        }

        private void reject(Decision.Rejection rejection) {
            writer.add(transaction -> {
                Known earlier = transaction.read(query.id());
                return answer(earlier != null ? earlier : transaction.reject(query, rejection), transaction);
            });
        }

        private void unbook() {
            if (booked != null) {
                DeciderUsage.add(usage.booked, booked, -1);
                booked = null;
            }
        }

        private Runnable answer(Known known, Transaction transaction) {
            QueryRecord record = known.record(transaction.wallMs);
            boolean same = known.query() == null || known.query().equals(query);
            return () -> {
                undecided.remove(query.id(), this);
                repeats.forEach(later -> writer.add(later::repeat));
                reply.accept(same ? new Answer.Recorded(record) : new Answer.Conflict(record));
            };
        }
    }
}
