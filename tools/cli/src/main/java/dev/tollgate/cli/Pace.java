package dev.tollgate.cli;

import static java.util.Objects.requireNonNull;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Placement;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Speed;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An admitted query's deadline and floor, and how fast it may run now.
 *
 * @param speed null if the query does not run, or the cluster could not say
 */
record Pace(
        double finishWithinS,
        double floor,
        @Nullable Double speed,
        @Nullable String limitedBy) {

    /** It claims nothing. The result is null for a rejection, and for a query with no deadline. */
    static CompletableFuture<@Nullable Pace> read(TollgateClient client, @Nullable QueryRecord record) {
        if (record == null
                || !(record.decision() instanceof Decision.Admission admission)
                || admission.placement().deadline() == null) {
            return CompletableFuture.completedFuture(null);
        }
        Placement placement = admission.placement();
        double withinS = requireNonNull(placement.deadline()).finishWithinS();
        if (!record.held() || placement.floor() == 1) {
            return CompletableFuture.completedFuture(
                    new Pace(withinS, placement.floor(), record.held() ? Double.valueOf(1) : null, null));
        }
        String path = "/v1/queries/" + URLEncoder.encode(record.id(), StandardCharsets.UTF_8) + "/speed?timeout_s=2";
        return client.request("GET", path, null, Speed.class)
                .handle((now, fault) -> fault == null
                        ? new Pace(withinS, placement.floor(), now.speed(), now.limitedBy())
                        : new Pace(withinS, placement.floor(), null, null));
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
