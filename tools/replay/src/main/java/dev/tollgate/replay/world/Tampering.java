package dev.tollgate.replay.world;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Recipient;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a bug can be planted, to show that an invariant catches it. Watchers never see the planting. */
public interface Tampering {
    Tampering NONE = new Tampering() {};

    /** Whether a node takes a message with that address. */
    default boolean accepts(Recipient to, Recipient receiver) {
        return to.mismatchWith(receiver) == null;
    }

    /** What a leader takes in when that message reaches it. */
    default List<Message> heard(Message message) {
        return List.of(message);
    }

    /** What an agent sends in place of that. */
    default Message.Echo echoed(Message.Echo echo) {
        return echo;
    }

    default Message.Gossip said(Message.Gossip gossip) {
        return gossip;
    }

    default List<Answer> answered(Answer answer) {
        return List.of(answer);
    }

    default Batch logged(Batch batch) {
        return batch;
    }

    /** What a new generation finds in the archive, in place of that. */
    default @Nullable Decided archived(@Nullable Decided decided) {
        return decided;
    }

    /** Whether the index of archived IDs has this one, which is archived. */
    default boolean indexes(String id) {
        return true;
    }

    /** How much of its grace a leader takes to be left. */
    default double graceLeftS(double seconds) {
        return seconds;
    }

    default Snapshot restored(Snapshot snapshot) {
        return snapshot;
    }
}
