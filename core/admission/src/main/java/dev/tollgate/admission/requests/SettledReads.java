package dev.tollgate.admission.requests;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Outbox;
import dev.tollgate.ledger.ArchiveException;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Decisions;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.model.QueryId;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads the records of settled IDs, from the disk or the archive. Such a record shows a release, so each read first waits for
 * {@link EndedPins}. The reading itself runs on other threads, and touches nothing of the leader's.
 */
final class SettledReads {
    private static final Answer TOO_MANY_READS =
            new Answer.Overloaded("The cell is behind with this tenant's reads of earlier decisions.");

    /** The sender asks again by itself, and the ID then counts as new. Fewer than one new ID in a million gets this. */
    static final Answer NOT_ARCHIVED = new Answer.Unavailable("The ID had to be sought in the archive first.");

    private final Outbox outbox;
    private final Decisions decisions;
    private final EndedPins endedPins;

    SettledReads(Outbox outbox, Decisions decisions, EndedPins endedPins) {
        this.endedPins = endedPins;
        this.outbox = outbox;
        this.decisions = decisions;
    }

    /** For an ID that is known to be settled. It may be archived before it is read, and a replay forgets it altogether. */
    void read(String id, Consumer<Answer> reply, Function<Outcome.Found, Answer> answer) {
        endedPins.whenUnpinned(id, () -> readHistory(id, reply, answer));
    }

    private void readHistory(String id, Consumer<Answer> reply, Function<Outcome.Found, Answer> answer) {
        outbox.lookUp(
                QueryId.ownerOf(id),
                () -> {
                    Decided settled = decisions.find(id);
                    if (settled == null) {
                        recall(id, reply, answer, new Answer.Unknown(id));
                    } else {
                        reply.accept(answerIfSettled(settled, answer));
                    }
                },
                () -> reply.accept(TOO_MANY_READS));
    }

    /** For an ID that may be in the archive. */
    void recall(String id, Consumer<Answer> reply, Function<Outcome.Found, Answer> answer) {
        endedPins.whenUnpinned(id, () -> recall(id, reply, answer, NOT_ARCHIVED));
    }

    private void recall(String id, Consumer<Answer> reply, Function<Outcome.Found, Answer> answer, Answer ifAbsent) {
        outbox.lookUpInArchive(
                QueryId.ownerOf(id),
                () -> reply.accept(recalled(id, answer, ifAbsent)),
                () -> reply.accept(Answer.ARCHIVE_UNREADABLE));
    }

    private Answer recalled(String id, Function<Outcome.Found, Answer> answer, Answer ifAbsent) {
        try {
            Decided decided = decisions.recall(id);
            return decided == null ? ifAbsent : answerIfSettled(decided, answer);
        } catch (ArchiveException unreadable) {
            return Answer.ARCHIVE_UNREADABLE;
        }
    }

    /** The history follows the next leader too. A lease that this one does not know of shows that it has been deposed. */
    private static Answer answerIfSettled(Decided decided, Function<Outcome.Found, Answer> answer) {
        return decided.settled()
                ? answer.apply(new Outcome.Found(decided.query(), decided.record(), false))
                : Answer.RESIGNED;
    }
}
