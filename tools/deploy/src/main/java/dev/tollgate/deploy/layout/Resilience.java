package dev.tollgate.deploy.layout;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tollgate.model.InvalidInputException;
import org.jspecify.annotations.Nullable;

/**
 * Which losses each cell outlives with no operator. Null keeps what the cluster has, or takes the default in a new one.
 *
 * @param survive by default, a site
 * @param standbys in each cell; by default none
 * @param replaceAfterS how long a voter must have been dead before a standby takes its place
 */
public record Resilience(
        @Nullable Survive survive,
        @Nullable Integer standbys,
        @Nullable Integer replaceAfterS) {
    public static final Resilience UNCHANGED = new Resilience(null, null, null);

    private static final int MOST_STANDBYS = 9;

    /** With less, a restart would cost a voter its place. */
    private static final int LEAST_REPLACE_AFTER_S = 10;

    /** What a cell's replicas are placed to outlive. */
    public enum Survive {
        @JsonProperty("site")
        SITE,

        /**
         * No region has a majority, so a lost one costs no decision and no operator. It is not the default, since every
         * commit then crosses to another region, and a region that is cut off decides nothing. Choose it where a region's IDs
         * must outlive that region. See journal/lost-region.md.
         */
        @JsonProperty("region")
        REGION
    }

    public Resilience {
        if (standbys != null && (standbys < 0 || standbys > MOST_STANDBYS)) {
            throw new InvalidInputException("--standbys", "is " + standbys + ". Give 0 to " + MOST_STANDBYS + ".");
        }
        if (replaceAfterS != null && replaceAfterS < LEAST_REPLACE_AFTER_S) {
            throw new InvalidInputException(
                    "--replace-after", "is " + replaceAfterS + ". Give " + LEAST_REPLACE_AFTER_S + " seconds or more.");
        }
    }

    Resilience with(Resilience asked) {
        return new Resilience(
                asked.survive == null ? survive : asked.survive,
                asked.standbys == null ? standbys : asked.standbys,
                asked.replaceAfterS == null ? replaceAfterS : asked.replaceAfterS);
    }
}
