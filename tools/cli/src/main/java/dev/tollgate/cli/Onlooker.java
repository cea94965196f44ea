package dev.tollgate.cli;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.QueryRecord;

/** Reads a record for somebody who will not run the query. A plain read would ask for a waiting one, and could admit it. */
final class Onlooker {
    private Onlooker() {}

    static TollgateClient.Lookup read(TollgateClient client, String id) {
        if (id.equals(".") || id.equals("..")) {
            return client.blocking().get(id); // No path can carry these, and no new query can have them.
        }
        String path = "/v1/queries/" + QueryId.check(id).replace("+", "%2B") + "?peek=true&timeout_s=3";
        try {
            return new TollgateClient.Lookup(
                    BlockingClient.await(client.request("GET", path, null, QueryRecord.class)), false);
        } catch (TollgateException other) {
            if (other.status() != 202 && other.status() != 404) {
                throw other;
            }
            return new TollgateClient.Lookup(null, other.status() == 202);
        }
    }
}
