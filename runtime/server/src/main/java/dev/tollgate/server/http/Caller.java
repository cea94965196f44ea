package dev.tollgate.server.http;

import dev.tollgate.model.Query;
import dev.tollgate.transport.Tokens;
import java.util.Set;

/**
 * Whom a request acts for. A tenant owns the IDs that begin with its name and a colon, and its tokens reach no others.
 * So it cannot read, end, cancel ahead or take first an ID of another, nor even learn that one exists.
 *
 * @param tenantsWithTokens those whose IDs are reserved for them
 */
record Caller(String tenant, Set<String> tenantsWithTokens) {
    static final Caller ANYONE = new Caller(Tokens.EVERY_TENANT, Set.of());

    void checkOwns(String id) {
        if (!tenant.equals(Tokens.EVERY_TENANT) && !ownerOf(id).equals(tenant)) {
            throw new Refusal(403, "id", "is not an ID of the tenant " + tenant + ". Begin it with '" + tenant + ":'.");
        }
    }

    /** The query as it is to be decided: one that names no tenant takes the owner of its ID. */
    Query claim(Query query) {
        checkOwns(query.id());
        String owner = tenantsWithTokens.isEmpty() ? "" : ownerOf(query.id());
        if (!tenantsWithTokens.contains(owner) || query.tenant().equals(owner)) {
            return query;
        }
        if (!query.tenant().equals(Query.DEFAULT_TENANT)) {
            throw new Refusal(403, "tenant", "is not " + owner + ", who owns this ID. Correct it, or leave it out.");
        }
        return query.withTenant(owner);
    }

    /** An ID for a query that needs none. */
    String ownId(String key) {
        return tenant.equals(Tokens.EVERY_TENANT) ? key : tenant + ":" + key;
    }

    private static String ownerOf(String id) {
        return id.substring(0, Math.max(0, id.indexOf(':')));
    }
}
