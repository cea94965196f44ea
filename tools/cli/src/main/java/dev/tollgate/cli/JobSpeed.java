package dev.tollgate.cli;

import dev.tollgate.cli.WatchdogOrders.Grant;
import dev.tollgate.client.Reservation;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Speed;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Passes a reservation's speed on to the command of {@code run}, in a file, and to the watchdog that pauses it. */
final class JobSpeed {
    private record SpeedFile(
            double speed,
            double floor,
            Map<String, Double> cores,
            @Nullable String limitedBy) {}

    private final Reservation reservation;

    /** Whether the command reads the file, and slows its work by itself. */
    private final boolean followed;

    private String written = "";

    JobSpeed(Reservation reservation, boolean followed) {
        this.reservation = reservation;
        this.followed = followed;
    }

    /** A rigid query's command is stopped instead. */
    boolean mayPause() {
        return reservation.placement().floor() < 1 && !reservation.placement().rigid();
    }

    boolean needsPauses() {
        return !followed && mayPause() && reservation.speed().speed() < 1;
    }

    /** Returns the speed that the file now has. */
    Speed write(JobFolder folder) throws IOException {
        Speed now = reservation.speed();
        String json = Json.text(new SpeedFile(now.speed(), now.floor(), now.cores(), now.limitedBy()));
        if (!json.equals(written)) {
            folder.tellSpeed(json);
            written = json;
        }
        return now;
    }

    /** A command that follows the file is paused only once that may say too much, as when {@code run} is frozen. */
    void passOn(Watchdog watchdog, JobFolder folder) {
        if (!mayPause()) {
            return;
        }
        long nowMs = Watchdog.nowMs();
        Speed now;
        boolean slowsItself = followed;
        try {
            now = write(folder);
        } catch (IOException fileIsStale) {
            now = reservation.speed();
            slowsItself = false;
        }
        long validMs = now.speed() > now.floor()
                ? (long) (now.validS() * 1000)
                : reservation.remaining().toMillis();
        watchdog.pace(new Grant(slowsItself ? 1 : now.speed(), nowMs + validMs, now.floor()));
    }
}
