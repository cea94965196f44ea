package dev.tollgate.testbed.load;

import dev.tollgate.analysis.workload.Mix;
import dev.tollgate.audit.Outage;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.deploy.Target;
import dev.tollgate.model.InvalidInputException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The settings of one load. Each setter changes this object, and returns it. */
public final class LoadOptions {
    final List<Target> targets;
    final double seconds;
    ClientOptions client;
    double warmUpS;
    long skippedEvents;
    double abandonPercent;
    int window = Integer.MAX_VALUE;
    int warmUpWindow = Integer.MAX_VALUE;

    @Nullable
    List<String> auditedCells;

    @Nullable
    Instant startAt;

    @Nullable
    Mix mix;

    Runner runner = Runner.waiting(0);
    Supplier<List<Outage>> outages = List::of;
    Consumer<String> progress = line -> {};

    @Nullable
    Path record;

    @Nullable
    String idTag;

    public LoadOptions(List<Target> targets, double seconds) {
        if (!(seconds > 0)) {
            throw new InvalidInputException("--seconds", "must be above 0.");
        }
        this.targets = List.copyOf(targets);
        this.seconds = seconds;
        client = ClientOptions.of(Target.urls(targets));
    }

    /** The token, the authority and the patience are taken from it. */
    public LoadOptions client(ClientOptions value) {
        client = value;
        return this;
    }

    /** Queries that are due before this time are left out of the waits, and only of those. */
    public LoadOptions warmUpS(double value) {
        if (!(value >= 0 && value < seconds)) {
            throw new InvalidInputException("--warm-up", "must be at least 0, and less than --seconds.");
        }
        warmUpS = value;
        return this;
    }

    /** This share of the admissions is never renewed or ended, and the load waits for them to expire. */
    public LoadOptions abandonPercent(double value) {
        if (!(value >= 0 && value <= 100)) {
            throw new InvalidInputException("--abandon-percent", "must be from 0 to 100.");
        }
        abandonPercent = value;
        return this;
    }

    /** What is added to each ID, before its {@code @SITE}. By default only IDs in use get a tag. */
    public LoadOptions idTag(@Nullable String value) {
        idTag = value;
        return this;
    }

    /** A query that falls due while this many are undecided is skipped, so that the cluster sets the pace. */
    public LoadOptions window(int duringWarmUp, int afterwards) {
        warmUpWindow = duringWarmUp;
        window = afterwards;
        return this;
    }

    /** Each query is mixed as it is sent, and some are replaced while they run. Null leaves the trace as it is. */
    public LoadOptions mix(@Nullable Mix value) {
        mix = value;
        return this;
    }

    /** For one of several loads, all of whose IDs have their homes in these cells. Null audits every cell. */
    public LoadOptions auditedCells(@Nullable List<String> value) {
        auditedCells = value;
        return this;
    }

    /** See {@link dev.tollgate.audit.EventSource#skipped}. */
    public LoadOptions skippedEvents(long value) {
        skippedEvents = value;
        return this;
    }

    /** Lets several loads begin together. */
    public LoadOptions startAt(@Nullable Instant value) {
        startAt = value;
        return this;
    }

    public LoadOptions runner(Runner value) {
        runner = value;
        return this;
    }

    /** Is asked once the traffic has ended. Time the outages with {@link dev.tollgate.client.ClientClock}. */
    public LoadOptions outages(Supplier<List<Outage>> value) {
        outages = value;
        return this;
    }

    /** Gets a line for people every few seconds. */
    public LoadOptions progress(Consumer<String> value) {
        progress = value;
        return this;
    }

    /** Keeps the clients' record in this file. */
    public LoadOptions record(@Nullable Path value) {
        record = value;
        return this;
    }
}
