package dev.tollgate.spark.run;

import dev.tollgate.sizing.Sizes;
import dev.tollgate.sizing.Usage;
import java.util.HashMap;
import java.util.Map;

/**
 * For how long a work's tasks keep a site's slots. That is far more than their processor time if the site is far, slow or busy,
 * since a slot is also kept while its task travels, is unpacked and waits for bytes.
 */
final class SiteSpeeds {
    /**
     * One work at one site.
     *
     * @param nominalS what a site of the usual speed would need, if nothing were known of the shape
     */
    record Job(String shape, String site, double inputGb, double nominalS) {
        private String key() {
            return shape + " at " + site;
        }
    }

    /** The weight of the latest run in a site's figures. */
    private static final double NEWEST = 0.15;

    /** One odd run, such as a new executor's first, counts as no more than this many times its estimate. */
    private static final double MOST_SURPRISE = 3;

    private final Sizes sizes;

    /** By site: its times over the nominal ones. */
    private final Map<String, Double> slowness = new HashMap<>();

    /** By site: its times over those of the same shapes' earlier runs. It shows a site slowing before each shape has run again. */
    private final Map<String, Double> drift = new HashMap<>();

    SiteSpeeds(Sizes sizes) {
        this.sizes = sizes;
    }

    synchronized double slotS(Job job) {
        Usage earlier = sizes.estimate(job.key(), job.inputGb());
        return earlier == null
                ? job.nominalS() * slowness.getOrDefault(job.site(), 1.0)
                : earlier.seconds() * Math.max(1, drift.getOrDefault(job.site(), 1.0));
    }

    synchronized void learn(Job job, double slotS) {
        Usage earlier = sizes.estimate(job.key(), job.inputGb());
        if (earlier != null && earlier.seconds() > 0) {
            follow(drift, job.site(), slotS / earlier.seconds());
        }
        follow(slowness, job.site(), slotS / job.nominalS());
        sizes.learn(job.key(), job.inputGb(), new Usage(0, slotS, 0));
    }

    private static void follow(Map<String, Double> figures, String site, double seen) {
        double before = figures.getOrDefault(site, 1.0);
        figures.put(site, before + NEWEST * (Math.min(seen, MOST_SURPRISE * before) - before));
    }
}
