package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import org.jspecify.annotations.Nullable;

/** Counts one request's answers, from the moment that they reach this node until they have left it. */
record Unsent(Room.Kinds rooms, String caller) {
    static final Response NO_ROOM = Response.of(new Answer.Overloaded(
            "This token has its share of the node's room for answers. The operation may have run."));

    /** An answer that waits for its connection's loop. */
    record Waiting(Response response, boolean aboutLease, Runnable giveBack) {}

    /** From any thread. A short request may ask for a long record, so nothing else bounds these. */
    Waiting arrived(Response response, boolean aboutLease) {
        long bytes = response.footprint();
        Runnable taken = bytes <= Limits.SHORT_ANSWER_BYTES ? () -> {} : take(aboutLease, bytes);
        return taken == null ? new Waiting(NO_ROOM, aboutLease, () -> {}) : new Waiting(response, aboutLease, taken);
    }

    /** Exchanges the answer's room for that of its encoded form. Null if there is none. */
    @Nullable
    Runnable encoded(Waiting answer, int bytes) {
        answer.giveBack.run();
        return take(answer.aboutLease, bytes);
    }

    private @Nullable Runnable take(boolean aboutLease, long bytes) {
        return rooms.forAnswer(aboutLease, bytes).take(caller, bytes);
    }
}
