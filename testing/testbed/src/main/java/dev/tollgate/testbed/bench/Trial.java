package dev.tollgate.testbed.bench;

import dev.tollgate.analysis.workload.Estates;
import dev.tollgate.analysis.workload.Mix;
import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.audit.Outage;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.model.Topology;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The settings of one measurement. A {@link Row} fills them in, and the command line may then change them. */
public final class Trial {
    public final Row row;
    /** The kind of traffic. The default's queries take about 2 s, so that releases soon keep pace with admissions. */
    public String shape = "blink";
    /** Null for the built-in 12. */
    public @Nullable Integer sites;
    /** Null for one in each region. */
    public @Nullable Integer cells;

    public boolean wan;
    /** Whether each query asks for a lease as long as itself, if the usual one is shorter. */
    public boolean longLeases;
    /** Whether the queries are those of the topology's tenants, in place of the shape's. */
    public boolean listedTenants;
    /** Whether the queries and a fresh cluster's tenants are those of the {@link Mix}. It implies the listed tenants. */
    public boolean mixed;
    /** The queries offered each second, by all shares together. They are sized so that this rate makes the load. */
    public double rate = 1000;
    /** The core-seconds offered, over those of the estate. */
    public double load = 0.9;

    /** In a closed loop: the queries' cores and bytes, as a share of their shape's. */
    public double size = 1;
    /** In a closed loop: how the clients call. */
    public Via via = Via.BATCH;
    /** In a closed loop: false leaves out the audit, which takes longer than the traffic. The result is then not valid. */
    public boolean audited = true;

    public double warmUpS = 20;
    public double seconds = 20;
    /** The most queries that may be undecided, or null for no limit. */
    public @Nullable Integer window;
    /** If above 0, the timed part is this many queries, all due at once. */
    public int burst;
    /** Leaves the events from before the trial unaudited. The cluster must have one cell, and be idle. */
    public boolean auditOnlyNew;
    /** The decisions that the cell has stored before the traffic begins. */
    public long stored;
    /** Where those are kept for later trials, since making them takes minutes. Null if they are not. */
    public @Nullable Path storedIn;

    public ClientOptions.Batching batching = ClientOptions.Batching.ADAPTIVE;
    public boolean retryBusy = true;
    public long seed = ThreadLocalRandom.current().nextLong(1000, 1_000_000_000);
    public Share share = Share.ALL;
    public @Nullable Instant startAt;
    /** Is asked once the traffic has ended. Without any, the audit cannot test the fourth promise. */
    public Supplier<List<Outage>> outages = List::of;

    Trial(Row row) {
        this.row = row;
    }

    /** The estate on which a cluster is started, if none is given. */
    Topology topology() {
        Topology plain = sites == null ? Estates.builtIn() : Estates.synthetic(sites, seed);
        return mixed ? new Mix(seed).mixed(plain, Mix.USUAL_TENANTS) : plain;
    }

    Workload workload(Topology topology) {
        return Workload.of(shape, seed)
                .on(topology)
                .withPerMinute(60 * rate)
                .withLoad(load)
                .withSeconds(warmUpS + seconds);
    }
}
