package dev.tollgate.model;

/** Refuses the fields that only a replay can honour, since a live cluster's sites do not hand out spare capacity. */
public final class ReplayOnly {
    private static final String PROBLEM = "works only in `tollgate replay` so far. Leave it out on a live cluster.";

    private ReplayOnly() {}

    public static void refuseDeadline(Query query) {
        if (query.finishWithinS() != null) {
            throw new InvalidInputException("finish_within_s", PROBLEM);
        }
    }

    public static void refuseDeadlines(Topology topology) {
        if (topology.tenants().stream().anyMatch(tenant -> tenant.defaultDeadline() != null)) {
            throw new InvalidInputException("default_deadline", PROBLEM);
        }
    }
}
