package dev.tollgate.analysis.workload;

import dev.tollgate.model.Input;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Plain queries leave most features idle, so a benchmark of them says little about real use. This is the one definition of
 * the mixed traffic that turns those features on. Each result depends only on the seed and the argument, so any thread may
 * call it, in any order.
 */
public record Mix(long seed) {
    public static final int USUAL_TENANTS = 10_000;

    private static final double DEADLINE_SHARE = 0.3;
    private static final double PREEMPTIBLE_SHARE = 0.1;
    private static final double REPLACED_SHARE = 0.05;

    private static final List<Double> GB_PER_CORE = List.of(0.5, 1.0, 2.0, 4.0);
    private static final List<String> ENVS = List.of("prod", "prod", "prod", "staging", "dev");
    private static final List<String> APPS =
            List.of("trino", "trino", "trino", "spark", "spark", "dbt", "airflow", "superset", "jupyter", "flink");
    private static final int USERS_OF_A_TENANT = 5;
    private static final double[] JOBS_OF_A_TENANT = Dice.zipf(40, 1);

    /**
     * What a holder submits in place of its query. If it is admitted, the holder completes the old ID.
     *
     * @param afterShare how much of the old query's running time has passed by then. The new one runs for the rest.
     */
    public record Replacement(double afterShare, Query query) {}

    /**
     * The sites get memory, and the tenants are replaced by so many {@link NestedTenants}. Each region is taken for a cell.
     * Give them their queries as {@code bench --listed-tenants} does, which their limits are sized for.
     */
    public Topology mixed(Topology plain, int tenants) {
        return MemoryNeeds.addTo(plain).withTenants(new NestedTenants(plain.sites(), tenants, seed).limits());
    }

    /**
     * Every query gets memory and five labels, 30% a deadline, and another 10% are preemptible. The labels depend on the
     * tenant, so set that first.
     */
    public Query mixed(Query plain) {
        Dice dice = diceFor(plain, 0);
        double gbPerCore = dice.oneOf(GB_PER_CORE);
        Query.Builder mixed = plain.toBuilder()
                .inputs(plain.inputs().stream()
                        .map(input -> input.withResources(memory(gbPerCore * input.cores())))
                        .toList())
                .labels(labels(plain.tenant(), dice));
        double kind = dice.uniform();
        if (kind < DEADLINE_SHARE) {
            mixed.finishWithinS(Math.ceil(plain.durationS() * (1.5 + 2.5 * dice.uniform())) + 2);
        } else if (kind < DEADLINE_SHARE + PREEMPTIBLE_SHARE) {
            mixed.preemptible(true);
        } else {
            return mixed.build();
        }
        // These would wait for room unasked, and their waits could then not be compared with a plain query's.
        return mixed.maxWaitS(Math.max(plain.maxWaitS(), Query.NO_WAIT_S)).build();
    }

    public TraceLine mixed(TraceLine plain) {
        return plain.withQuery(mixed(plain.query()));
    }

    /** For 5% of the mixed queries, of which half grow by half, and half shrink by half. A replacement is not replaced. */
    public @Nullable Replacement replacementOf(Query old) {
        Dice dice = diceFor(old, 1);
        if (old.replaces() != null || !dice.chance(REPLACED_SHARE)) {
            return null;
        }
        double afterShare = 0.2 + 0.4 * dice.uniform();
        double size = dice.chance(0.5) ? 1.5 : 0.5;
        double left = 1 - afterShare;
        return new Replacement(
                afterShare,
                old.toBuilder()
                        .id(QueryId.tagged(old.id(), "+r"))
                        .replaces(old.id())
                        .durationS(Math.max(0.001, old.durationS() * left))
                        .finishWithinS(old.finishWithinS() == null ? null : Math.ceil(old.finishWithinS() * left))
                        .inputs(old.inputs().stream()
                                .map(input -> resized(input, size, left))
                                .toList())
                        .build());
    }

    private static Input resized(Input input, double size, double left) {
        return new Input(
                input.name(),
                input.sites(),
                input.gb() * size * left,
                input.cores() * size,
                input.outputGb() * size * left,
                input.splittable(),
                input.group(),
                input.allowedSites(),
                input.days(),
                memory(size * input.resources().getOrDefault(NamedResources.MEMORY_GB, 0.0)));
    }

    private static Map<String, Double> memory(double gb) {
        return Map.of(NamedResources.MEMORY_GB, Math.max(1, Math.ceil(1e3 * gb)) / 1e3);
    }

    /** A job keeps its user, its app and its environment. Nearly every run is new. */
    private Map<String, String> labels(String tenant, Dice dice) {
        String job = tenant + "-job" + dice.weighted(JOBS_OF_A_TENANT);
        Dice ofJob = new Dice(hash(job));
        return Map.of(
                "user",
                tenant + "-user" + ofJob.below(USERS_OF_A_TENANT),
                "job",
                job,
                "env",
                ofJob.oneOf(ENVS),
                "app",
                ofJob.oneOf(APPS),
                "run",
                "run-" + Integer.toHexString(dice.below(Integer.MAX_VALUE)));
    }

    private Dice diceFor(Query query, int purpose) {
        return new Dice(hash(query.id()) + purpose);
    }

    /** FNV-1a. String's own hash gives many IDs that differ only in their digits the same value. */
    private long hash(String text) {
        long hash = 0xcbf29ce484222325L ^ seed;
        for (int i = 0; i < text.length(); i++) {
            hash = (hash ^ text.charAt(i)) * 0x100000001b3L;
        }
        return hash;
    }
}
