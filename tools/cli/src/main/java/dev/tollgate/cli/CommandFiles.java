package dev.tollgate.cli;

import dev.tollgate.client.Reservation;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Speed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What {@code run} tells its command: variables, and files that are kept current. */
final class CommandFiles implements AutoCloseable {
    /** Linux refuses a longer variable than 128 KiB. */
    private static final int LONGEST_VARIABLE = 100_000;

    /** The file is replaced when the speed changes, so it has no time for which it holds. */
    private record SpeedNow(
            double speed,
            double floor,
            Map<String, Double> cores,
            @Nullable String limitedBy) {}

    private final Reservation reservation;
    private final Consumer<String> complain;
    private final Path placement = Files.createTempFile("tollgate-placement", ".json");
    private final Path down = Files.createTempFile("tollgate-down", ".txt");
    private final Path speed = Files.createTempFile("tollgate-speed", ".json");
    private boolean closed;

    CommandFiles(Reservation reservation, Consumer<String> complain) throws IOException {
        this.reservation = reservation;
        this.complain = complain;
    }

    void handOver(Map<String, String> environment) throws IOException {
        String text = Json.text(reservation.placement());
        Files.writeString(placement, text);
        tellSpeed(reservation.speed());
        reservation.onSpeed(this::tellSpeed);
        reservation.onDown(this::tellDown);
        environment.put("TOLLGATE_QUERY_ID", reservation.id());
        environment.put("TOLLGATE_SITES", String.join(",", Wording.sites(reservation.placement())));
        environment.put("TOLLGATE_FLOOR", Wording.exact(reservation.placement().floor()));
        environment.put("TOLLGATE_PLACEMENT_FILE", placement.toString());
        environment.put("TOLLGATE_DOWN_FILE", down.toString());
        environment.put("TOLLGATE_SPEED_FILE", speed.toString());
        environment.compute("TOLLGATE_PLACEMENT", (name, old) -> text.length() <= LONGEST_VARIABLE ? text : null);
    }

    @Override
    public synchronized void close() {
        closed = true;
        List.of(placement, down, speed).forEach(file -> file.toFile().delete());
    }

    private void tellSpeed(Speed now) {
        replace(speed, List.of(Json.text(new SpeedNow(now.speed(), now.floor(), now.cores(), now.limitedBy()))));
    }

    private void tellDown(List<String> resources) {
        complain.accept(
                resources.isEmpty()
                        ? "All of the placement answers again."
                        : "Down in the placement: " + String.join(", ", resources));
        replace(down, resources);
    }

    private synchronized void replace(Path file, List<String> lines) {
        try {
            if (!closed) {
                Path fresh = Files.write(Files.createTempFile(file.getParent(), "tollgate-next", ".txt"), lines);
                Files.move(fresh, file, StandardCopyOption.ATOMIC_MOVE);
            }
        } catch (IOException fault) {
            complain.accept("Cannot tell the command: " + fault.getMessage());
        }
    }
}
