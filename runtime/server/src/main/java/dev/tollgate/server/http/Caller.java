package dev.tollgate.server.http;

import static dev.tollgate.model.QueryId.ownerOf;

import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.transport.ClientConnections;
import dev.tollgate.transport.Tokens;
import org.jspecify.annotations.Nullable;

/**
 * Whom a request acts for. Where tokens are required, a tenant owns the IDs that begin with its name and a colon, and
 * its tokens reach no others. So it cannot read, end, cancel ahead or take first an ID of another, nor even learn that
 * one exists.
 *
 * @param idsHaveOwners whether the cluster requires tokens. Which tokens exist never changes what a request means.
 * @param readsHistory whether it has the grant {@code events}, which shows every tenant's queries
 * @param share whose part of a node's connections and memory it uses: its tenant's, or else its token's own
 */
record Caller(String tenant, boolean idsHaveOwners, boolean readsHistory, String share) {
    static final Caller ANYONE = new Caller(Tokens.EVERY_TENANT, false, true, ClientConnections.NOBODY);

    void checkOwns(String id) {
        checkOwns("id", id);
    }

    void checkOwns(String field, String id) {
        if (!actsForAll() && !ownerOf(id).equals(tenant)) {
            throw new HttpRefusal(
                    403, field, "is not an ID of the tenant " + tenant + ". Begin it with '" + tenant + ":'.");
        }
    }

    /**
     * For what only a query's holder may do. A Kubernetes Job's ID is its tenant's, whose pods read under it, but its holder
     * is the controller. A tenant that could speak for the holder could free the room while the pods run.
     */
    void checkMayHold(String field, String id) {
        checkOwns(field, id);
        if (!actsForAll() && QueryId.isOfKubernetesJob(id)) {
            throw new HttpRefusal(
                    403, field, "is a Kubernetes Job's, which only the controller holds. To stop the Job, delete it.");
        }
    }

    /** The query as it is to be decided: one that names no tenant takes the owner of its ID. */
    Query claim(Query query) {
        checkMayHold("id", query.id());
        if (query.replaces() != null) {
            checkMayHold("replaces", query.replaces());
        }
        if (!query.tenant().equals(Query.DEFAULT_TENANT)) {
            if (!actsForAll() && !query.tenant().equals(tenant)) {
                throw new HttpRefusal(
                        403, "tenant", "is not " + tenant + ", whose token this is. Correct it, or leave it out.");
            }
            return query;
        }
        String owner = idsHaveOwners ? ownerOf(query.id()) : "";
        return Tokens.isTenantName(owner) ? query.withTenant(owner) : query;
    }

    /** Whether the claimed query could have been sent with no tenant. An earlier release may have stored it so. */
    boolean tenantIsImplied(Query claimed) {
        return idsHaveOwners && claimed.tenant().equals(ownerOf(claimed.id()));
    }

    /** An ID for a query that needs none. */
    String ownId(String key) {
        return actsForAll() ? key : tenant + ":" + key;
    }

    boolean seesQueries() {
        return readsHistory || !tenant.isEmpty();
    }

    void checkSeesQueries() {
        if (!seesQueries()) {
            throw new HttpRefusal(
                    403, "Authorization", "lacks the grants 'queries' and 'events'. Use a token that has one.");
        }
    }

    String visibleIdPrefix() {
        return seesAll() ? "" : tenant + ":";
    }

    /** The tenant that a list or a summary must keep to, given the one that was asked for. Null is all of them. */
    @Nullable
    String visibleTenant(@Nullable String asked) {
        if (seesAll() || (asked == null && !seesQueries())) {
            return asked;
        }
        checkSeesQueries();
        if (asked != null && !asked.equals(tenant)) {
            throw new HttpRefusal(403, "tenant", "is not " + tenant + ", whose token this is. Leave it out.");
        }
        return tenant;
    }

    private boolean seesAll() {
        return readsHistory || actsForAll();
    }

    private boolean actsForAll() {
        return tenant.equals(Tokens.EVERY_TENANT);
    }
}
