package dev.tollgate.admission.state;

import dev.tollgate.admission.Message;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The waiting line as the gossip sees it. */
public interface WaitingNews {
    void hear(Message.Gossip gossip);

    /** The cell has fallen silent. Its bids and holds end, and its queries are no longer expected to. */
    void forget(int cell);

    /** By resource, or null for nothing. */
    @Nullable
    Map<Integer, Message.Awaited> newsFor(int cell);
}
