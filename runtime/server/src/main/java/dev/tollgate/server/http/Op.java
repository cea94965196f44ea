package dev.tollgate.server.http;

import dev.tollgate.admission.Request;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.Holder;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.Require;
import dev.tollgate.server.routing.Deadline;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One thing to do with an ID, as a batch spells it. Single requests are turned into the same form. */
record Op(
        Exchange.Op op,
        String id,
        @Nullable Query query,
        @Nullable Actual actual,
        @Nullable String holder,
        @Nullable Double waitedS) {

    Op(Exchange.Op op, String id, @Nullable Query query, @Nullable Actual actual, @Nullable String holder) {
        this(op, id, query, actual, holder, null);
    }

    Op {
        if (op == null) {
            throw new InvalidInputException("op", "is required. Give submit, get, renew, speed, complete or cancel.");
        }
        if ((op == Exchange.Op.SUBMIT) != (query != null)) {
            throw new InvalidInputException("query", "goes with the op 'submit'. Give both or neither.");
        }
        if (actual != null && op != Exchange.Op.COMPLETE) {
            throw new InvalidInputException("actual", "goes with the op 'complete'. Remove it.");
        }
        if (holder != null && op != Exchange.Op.COMPLETE && op != Exchange.Op.CANCEL) {
            throw new InvalidInputException("holder", "goes with the ops 'complete' and 'cancel'. Remove it.");
        }
        if (holder != null) {
            Require.text("holder", holder, Query.MAX_TEXT);
        }
        if (waitedS != null) {
            Require.between("waited_s", waitedS, 0, Query.MAX_FINISH_WITHIN_S);
            if (query == null) {
                throw new InvalidInputException("waited_s", "goes with the op 'submit'. Remove it.");
            }
        }
        if (query != null && id != null && !id.equals(query.id())) {
            throw new InvalidInputException(
                    "id", "is '" + query.id() + "' in the query, but the request names another. Make them the same.");
        }
        id = query == null ? QueryId.check(id) : query.id();
    }

    boolean isAboutLease() {
        return op != Exchange.Op.SUBMIT && op != Exchange.Op.GET;
    }

    /** Throws a {@link HttpRefusal} if the ID is not the caller's. */
    Request request(Caller caller, Deadline deadline) {
        caller.checkOwns(id);
        if ((holder != null && !holder.equals(Holder.ANOTHER)) || op == Exchange.Op.RENEW) {
            caller.checkMayHold("id", id);
        }
        return switch (op) {
            case SUBMIT ->
                new Request.Submit(
                        caller.claim(Objects.requireNonNull(query)),
                        deadline.remainingMs(),
                        null,
                        waitedS == null ? 0 : Math.round(1000 * waitedS));
            case GET -> new Request.Get(id);
            case RENEW -> new Request.Renew(id);
            case COMPLETE -> new Request.Complete(id, actual, holder);
            case CANCEL -> new Request.Cancel(id, holder);
            case SPEED -> new Request.Get(id, true);
        };
    }
}
