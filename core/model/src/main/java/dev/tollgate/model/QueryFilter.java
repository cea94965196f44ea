package dev.tollgate.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Which queries to list. A field that is null lets all through.
 *
 * @param idPrefix that of the IDs which the caller may see
 * @param from the earliest {@link QueryList.Row#time}
 * @param to the first time that is too late
 */
public record QueryFilter(
        QueryList.State state,
        String idPrefix,
        @Nullable String tenant,
        @Nullable String site,
        @Nullable String reason,
        @Nullable Instant from,
        @Nullable Instant to) {

    /** The part of {@link #matches} that needs neither the query nor its decision. */
    public boolean mayMatch(String id, String itsTenant, @Nullable Instant time) {
        return id.startsWith(idPrefix)
                && (tenant == null || tenant.equals(itsTenant))
                && (from == null || (time != null && !time.isBefore(from)))
                && (to == null || time == null || time.isBefore(to));
    }

    public boolean matches(Query query, @Nullable Decision decision, @Nullable Instant time) {
        return mayMatch(query.id(), query.tenant(), time)
                && (reason == null
                        || (decision instanceof Decision.Rejection rejection && reason.equals(rejection.reason())))
                && (site == null || touches(site, query, decision));
    }

    /** An admitted query touches the sites on its routes. Any other touches those that it names, or that blocked it. */
    private static boolean touches(String site, Query query, @Nullable Decision decision) {
        if (decision instanceof Decision.Admission admission) {
            return admission.placement().parts().stream()
                    .anyMatch(part ->
                            part.route().contains(site) || part.resultRoute().contains(site));
        }
        return site.equals(query.resultSite())
                || (query.computeSites() != null && query.computeSites().contains(site))
                || query.inputs().stream().anyMatch(input -> input.sites().contains(site))
                || (decision instanceof Decision.Rejection rejection
                        && rejection.blockedBy().stream()
                                .map(Decision.Blocker::resource)
                                .anyMatch(name ->
                                        name.equals(site) || name.startsWith(site + ">") || name.endsWith(">" + site)));
    }
}
