package dev.tollgate.server.usage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The postings of some blocks, by tenant. */
interface Chunks {
    record Chunk(long block, byte[] postings) {}

    /** In the order of {@link Names}. After null comes the first, and null ends them. It may give tenants that have no postings. */
    @Nullable
    String tenantAfter(@Nullable String tenant);

    /** They are read in so many parts, each of a few blocks. */
    int parts();

    List<Chunk> read(String tenant, int part);
}
