import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Query;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;

/** Arguments: URL, query file, and optionally "resume". It works until it reads a line, or loses its lease. */
public final class Holder {
    public static void main(String[] arguments) throws Exception {
        Query query = Json.parse(Files.readAllBytes(Path.of(arguments[1])), Query.class);
        ClientOptions options = ClientOptions.of(arguments[0]).withPatience(Duration.ofSeconds(300));
        BlockingClient client = TollgateClient.connect(options).blocking();
        Runtime.getRuntime().addShutdownHook(new Thread(client::close));
        Reservation reservation = arguments.length > 2 ? client.resume(query.id()) : client.reserve(query);
        if (!reservation.mayRun()) {
            System.exit(75);
        }
        try (reservation) {
            System.out.println("working");
            CompletableFuture<String> line = CompletableFuture.supplyAsync(new Scanner(System.in)::nextLine);
            CompletableFuture.anyOf(line, reservation.lost()).join();
            System.out.println("stopped");
        }
        System.exit(reservation.lost().isDone() ? 75 : 0);
    }
}
