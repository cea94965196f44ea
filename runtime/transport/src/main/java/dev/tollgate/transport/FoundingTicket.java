package dev.tollgate.transport;

import java.nio.file.Path;

/**
 * An empty file beside a replica's configuration, which lets that replica found its cell. The replica deletes it at its
 * first start. So empty data folders alone never make a new cell, in which every ID could be decided again.
 */
public final class FoundingTicket {
    private FoundingTicket() {}

    public static Path of(Path configFolder, String replica) {
        return configFolder.resolve(replica + ".found");
    }

    /** What a used ticket leaves. It has a ticket's ending, so that a copy of the host's folder spares it too. */
    public static Path stubOf(Path ticket) {
        return ticket.resolveSibling(ticket.getFileName().toString().replaceFirst("\\.found$", ".used.found"));
    }

    /** Where a node keeps what it has seen the cells commit. Like a stub, it shows that they have been founded. */
    public static Path sightingsOf(Path configFolder, String node) {
        return configFolder.resolve(node + ".seen.found");
    }

    public static boolean isOne(Path file) {
        return file.toString().endsWith(".found");
    }
}
