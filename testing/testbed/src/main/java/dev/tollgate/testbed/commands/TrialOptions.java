package dev.tollgate.testbed.commands;

import dev.tollgate.client.ClientOptions;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.testbed.bench.Row;
import dev.tollgate.testbed.bench.Share;
import dev.tollgate.testbed.bench.Trial;
import dev.tollgate.testbed.bench.Via;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that change a row's usual settings. */
final class TrialOptions {
    @Option(names = "--shape", paramLabel = "NAME", description = "The kind of traffic, as in the workload command.")
    @Nullable
    String shape;

    @Option(names = "--sites", paramLabel = "N", description = "The size of a made-up estate to start.")
    @Nullable
    Integer sites;

    @Option(names = "--cells", paramLabel = "N", description = "The cells of the cluster to start.")
    @Nullable
    Integer cells;

    @Option(names = "--rate", paramLabel = "R", description = "Queries offered each second, by all shares together.")
    @Nullable
    Double rate;

    @Option(names = "--load", paramLabel = "L", description = "The work offered, over the estate's capacity.")
    @Nullable
    Double load;

    @Option(names = "--warm-up", paramLabel = "S", description = "Seconds of traffic that are not timed.")
    @Nullable
    Double warmUpS;

    @Option(names = "--seconds", paramLabel = "S", description = "Seconds of traffic that are timed.")
    @Nullable
    Double seconds;

    @Option(names = "--window", paramLabel = "N", description = "Skips queries while N are undecided.")
    @Nullable
    Integer window;

    @Option(names = "--burst", paramLabel = "N", description = "Times N queries that are all due at once.")
    @Nullable
    Integer burst;

    @Option(names = "--batching", paramLabel = "WHEN", description = "adaptive, always or never.")
    ClientOptions.@Nullable Batching batching;

    @Option(names = "--seed", paramLabel = "N", description = "By default a fresh one. All shares need the same.")
    @Nullable
    Long seed;

    @Option(names = "--start-at", paramLabel = "TIME", description = "When to begin, such as 2027-01-05T12:00:00Z.")
    @Nullable
    Instant startAt;

    @Option(
            names = "--wan",
            paramLabel = "on|off",
            description = "Whether sites are far apart. It starts the emulated WAN.")
    @Nullable
    String wan;

    @Option(
            names = "--share",
            paramLabel = "I/N",
            description = "Sends and audits only this share of the sites' queries.")
    @Nullable
    String share;

    @Option(names = "--stored", paramLabel = "N", description = "For history: the decisions that are stored first.")
    @Nullable
    Long stored;

    @Option(names = "--stored-in", paramLabel = "DIR", description = "For history: keeps them there for later runs.")
    @Nullable
    Path storedIn;

    /**
     * The audit then takes no longer on an old cell than on a new one. It is off by default, since the earlier events go
     * unchecked. Turn it on to time a cell with a long history. See journal/switches.md.
     */
    @Option(names = "--audit-only-new", description = "For an idle cluster of one cell: skips its earlier history.")
    boolean auditOnlyNew;

    @Option(names = "--listed-tenants", description = "Spreads the queries unevenly over the topology's tenants.")
    boolean listedTenants;

    @Option(
            names = "--mix",
            description = "Adds deadlines, preemption, memory, labels, replacements and 10,000 nested tenants.")
    boolean mix;

    @Option(names = "--via", paramLabel = "HOW", description = "For contested and roomy: batch, put or client.")
    Via via = Via.BATCH;

    @Option(
            names = "--size",
            paramLabel = "X",
            description = "For contested and roomy: scales the queries' cores and bytes.")
    @Nullable
    Double size;

    /**
     * It saves the audit's time. It is off by default, since a rate whose answers nobody checked is no result. Turn it on
     * only to profile. See journal/switches.md.
     */
    @Option(names = "--no-audit", description = "For contested and roomy: skips the audit, so the result is not valid.")
    boolean noAudit;

    /**
     * It shows what pins cost. It is off by default, since clients take short leases and renew them. Turn it on to measure
     * a change to loans, or for holders that cannot renew. See journal/switches.md.
     */
    @Option(names = "--long-leases", description = "Each query asks for a lease as long as itself.")
    boolean longLeases;

    Trial of(Row row) {
        Trial trial = row.trial();
        trial.shape = shape != null ? shape : trial.shape;
        Optional.ofNullable(sites).ifPresent(value -> trial.sites = value);
        Optional.ofNullable(cells).ifPresent(value -> trial.cells = value);
        trial.rate = rate != null ? rate : trial.rate;
        trial.load = load != null ? load : trial.load;
        trial.warmUpS = warmUpS != null ? warmUpS : trial.warmUpS;
        trial.seconds = seconds != null ? seconds : trial.seconds;
        Optional.ofNullable(window).ifPresent(value -> trial.window = value);
        trial.burst = burst != null ? burst : trial.burst;
        trial.batching = batching != null ? batching : trial.batching;
        trial.seed = seed != null ? seed : trial.seed;
        Optional.ofNullable(startAt).ifPresent(value -> trial.startAt = value);

        if (wan != null && !wan.matches("on|off")) {
            throw new InvalidInputException("--wan", "must be on or off.");
        }
        trial.wan = wan != null ? wan.equals("on") : trial.wan;
        trial.share = share != null ? Share.parse(share) : trial.share;
        trial.stored = stored != null ? stored : trial.stored;
        trial.storedIn = storedIn;
        trial.auditOnlyNew = auditOnlyNew;
        trial.longLeases = longLeases;
        trial.listedTenants = listedTenants;
        if (mix && !row.takesTheMix()) {
            throw new InvalidInputException(
                    "--mix", "does not go with the row " + row + ". Try peak, batch, lan or wan.");
        }
        trial.mixed = mix;
        trial.via = via;
        trial.size = size != null ? size : trial.size;
        trial.audited = !noAudit;
        return trial;
    }
}
