package dev.tollgate.cli;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.QueryRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "cancel", description = "Releases queries' reservations. An ID with no decision is rejected for good.")
final class CancelCommand extends ClientCommand {
    @Parameters(arity = "1..*", paramLabel = "ID", description = "The queries' IDs.")
    List<String> ids = new ArrayList<>();

    @Option(names = "--json", description = "Prints each record as a line of JSON.")
    boolean json;

    @Override
    int execute() throws IOException {
        ids.forEach(QueryFile::refuseInPlaceOfId);
        ids.forEach(QueryId::check);
        try (TollgateClient client = connect()) {
            for (String id : ids) {
                QueryRecord record = client.blocking().cancel(id);
                print(json, record, List.of(Wording.headline(record)));
            }
            return 0;
        }
    }
}
