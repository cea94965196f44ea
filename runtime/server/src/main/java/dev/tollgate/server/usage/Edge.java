package dev.tollgate.server.usage;

import dev.tollgate.ledger.usage.Sheet;
import dev.tollgate.ledger.usage.Usage;
import java.util.List;

/**
 * One moment of a report: the last block before it, and what has come since.
 *
 * @param heldUntilMs until when the cores that are still held count. That is earlier only if the history has ended for good.
 */
record Edge(
        long timeMs,
        long heldUntilMs,
        Blocks.Block block,
        Chunks since,
        Sheet sites,
        Sheet links,
        List<Usage.Parents> newParents) {}
