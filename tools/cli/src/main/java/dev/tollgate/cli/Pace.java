package dev.tollgate.cli;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.Wording;
import dev.tollgate.model.Speed;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How fast a running query may go now, as an onlooker sees it.
 *
 * @param speed null if the cluster could not say
 */
record Pace(@Nullable Double speed, @Nullable String limitedBy) {

    static final Pace FULL = new Pace(1.0, null);

    /** It claims nothing. */
    static CompletableFuture<Pace> read(TollgateClient client, String id, double floor) {
        if (floor == 1) {
            return CompletableFuture.completedFuture(FULL);
        }
        String path = "/v1/queries/" + URLEncoder.encode(id, StandardCharsets.UTF_8) + "/speed?timeout_s=2";
        return client.request("GET", path, null, Speed.class)
                .handle((now, fault) -> fault == null ? new Pace(now.speed(), now.limitedBy()) : new Pace(null, null));
    }

    /** Empty at full speed. */
    String slowedBy() {
        return speed == null || speed == 1 ? "" : limitedBy == null ? "its holder asks for no spare" : limitedBy;
    }

    /** For a query that runs. */
    String sentence() {
        if (speed == null) {
            return "Its present speed could not be read.";
        }
        String cause = limitedBy == null
                ? ", since " + slowedBy()
                : ". It is slowed by " + limitedBy + ", which offers it no more spare";
        return speed == 1 ? "It may now run at full speed." : "It may now run at " + Wording.speed(speed) + cause + ".";
    }
}
