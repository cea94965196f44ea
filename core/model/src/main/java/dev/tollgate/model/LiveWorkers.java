package dev.tollgate.model;

import java.util.List;

/**
 * Which of a site's workers are alive. An agent knows that, but its topology may be old, so the cores are for a leader
 * to work out.
 *
 * @param lost the ranks of those that are not, from 0
 */
public record LiveWorkers(int listed, List<Integer> lost) {
    /** Whole servers, dealt out in turn. */
    public static long millicoresOf(int rank, int listed, Site site) {
        return 1000L * site.coresPerServer() * ((site.servers() + listed - 1 - rank) / listed);
    }

    public long millicoresAt(Site site) {
        return 1000L * site.coresPerServer() * site.servers()
                - lost.stream()
                        .mapToLong(rank -> millicoresOf(rank, listed, site))
                        .sum();
    }
}
