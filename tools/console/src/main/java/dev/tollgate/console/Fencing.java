package dev.tollgate.console;

import static dev.tollgate.client.BlockingClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.model.FenceBasis;
import java.net.URLEncoder;
import org.jspecify.annotations.Nullable;

/** The two requests of a fence: it reads what has been seen of the cell, and states that. */
public final class Fencing {
    /** An election in the cell that logs the fence outdates what was read. */
    private static final int TRIES = 3;

    private Fencing() {}

    public static void fence(TollgateClient client, String cell) {
        for (int tries = 1; ; tries++) {
            String seen = seenOf(client, cell);
            String query = seen == null ? "" : "?" + FenceBasis.PARAMETER + "=" + URLEncoder.encode(seen, UTF_8);
            try {
                await(client.request("POST", path(cell) + query, null, Object.class));
                return;
            } catch (TollgateException fault) {
                if (tries == TRIES || !isOutdated(fault)) {
                    throw fault;
                }
            }
        }
    }

    /** It changes nothing, but needs the grant that the fence needs. Null during an upgrade from 0.6.0. */
    public static @Nullable String seenOf(TollgateClient client, String cell) {
        try {
            return await(client.request("GET", path(cell), null, FenceBasis.class))
                    .seen();
        } catch (TollgateException fault) {
            if (fault.status() != 405) {
                throw fault;
            }
            return null;
        }
    }

    public static boolean isOutdated(TollgateException fault) {
        return fault.status() == 409 || fault.status() == 428;
    }

    private static String path(String cell) {
        return "/v1/cells/" + cell + "/fence";
    }
}
