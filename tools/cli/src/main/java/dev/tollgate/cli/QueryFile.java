package dev.tollgate.cli;

import dev.tollgate.client.Tags;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.TopologyView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The query that a command submits. */
final class QueryFile {
    @Parameters(index = "0", paramLabel = "QUERY_FILE", description = "The query, as JSON or YAML.")
    Path file = Path.of("");

    @Option(names = "--new-id", description = "Adds a random tag to the file's ID, so that this is a new attempt.")
    boolean newId;

    static boolean looksLikeOne(String argument) {
        return argument.matches("(?s).*(/.*|\\.(json|ya?ml))");
    }

    /** A file's name is also a valid ID, and cancelling that ID would leave the file's query running. */
    static void refuseInPlaceOfId(String argument) {
        if (looksLikeOne(argument) && Files.isRegularFile(Path.of(argument))) {
            throw new InvalidInputException(
                    "ID", "'" + argument + "' is a file. Give the ID that submit or run printed.");
        }
    }

    Query read() throws IOException {
        return Documents.read(file, Query.class);
    }

    /** A new ID gets a home that answers, if the file's names a site. One that names none gets a site only if its home has been restored. */
    Query identify(Query query, TollgateClient client) {
        String id = query.id();
        String site = QueryId.siteOf(id);
        if (!newId) {
            return query;
        }
        return query.withId(
                site == null
                        ? inLatestGeneration(id + Tags.fresh(), client)
                        : client.blocking().newId(id.substring(0, id.indexOf('@')), site));
    }

    private static String inLatestGeneration(String id, TollgateClient client) {
        // Without a topology, the submit says what is wrong.
        TopologyView view = client.topology().exceptionally(fault -> null).join();
        if (view == null) {
            return id;
        }
        Estate estate = new Estate(view.charter());
        int home = estate.homeOf(id);
        return estate.restoreOf(home) == null ? id : id + estate.suffixOf(estate.latestGenerationOf(home));
    }
}
