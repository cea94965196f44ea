package dev.tollgate.analysis.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A kind of traffic, and the estate that it usually runs on.
 *
 * @param estate null for the built-in one
 */
public record Shape(
        String name,
        String about,
        Estates.@Nullable Plan estate,
        Pace pace,
        Sizes sizes,
        Reads reads,
        Tenants tenants) {
    /**
     * When queries come.
     *
     * @param load the core-seconds offered outside bursts, over those of the estate
     * @param swing how far a region's traffic rises and falls around its mean, as a share of it
     * @param dayS the period of that swing
     */
    public record Pace(double perMinute, double minutes, double load, double swing, double dayS, List<Bursts> bursts) {}

    /**
     * Crowds that come on top of the steady traffic.
     *
     * @param worthS each is as many queries as usually come in this time
     * @param lastsS the time over which they arrive
     */
    public record Bursts(double firstS, double everyS, double worthS, double lastsS, Chance chance) {}

    /**
     * How the bursts of one kind differ.
     *
     * @param unscheduled whether the gaps between them are random, with the period as their mean
     * @param lateS each starts up to this long after it is due
     * @param spread the sigma of the log-normal laws of their sizes and of their lengths
     * @param oneSender whether each comes from one tenant in one region
     */
    public record Chance(boolean unscheduled, double lateS, double spread, boolean oneSender) {
        static final Chance NONE = new Chance(false, 0, 0, false);
    }

    /**
     * How large queries are. Each has a rank, drawn from a normal law or, for a power law, an exponential one.
     *
     * @param spread the core-seconds grow as {@code exp(spread * rank)}
     * @param stretch the duration grows as {@code exp(stretch * rank)}
     * @param usualS the duration at rank 0
     */
    public record Sizes(boolean powerLaw, double spread, double stretch, double usualS, double longestS) {}

    /**
     * What queries read.
     *
     * @param coreSPerGb the median; the lower, the dearer it is to move work
     * @param farShare queries that read beyond their own region
     * @param reshuffleS how often other sites become the hot ones
     */
    public record Reads(double coreSPerGb, double farShare, double joinShare, double reshuffleS) {}

    /**
     * Who asks.
     *
     * @param valueSpread the sigma of the log-normal law of values
     * @param biasSpread likewise, of the factor by which a tenant's queries outrun their plans
     * @param rebiasS how often those factors are drawn again
     */
    public record Tenants(double usualValue, double valueSpread, double biasSpread, double rebiasS) {}
}
