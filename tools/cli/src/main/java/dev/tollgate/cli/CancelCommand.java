package dev.tollgate.cli;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.Wording;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Holder;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.QueryRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cancel",
        description = "Ends queries' leases. A holder keeps its room until it has stopped."
                + " An ID with no decision is rejected for good.")
final class CancelCommand extends ClientCommand {
    @Parameters(arity = "1..*", paramLabel = "ID", description = "The queries' IDs.")
    List<String> ids = new ArrayList<>();

    @Option(
            names = "--holder",
            paramLabel = "NAME",
            description =
                    "Says that this holder has stopped, which frees its room at once. Another's query is left alone."
                            + " Give 'no name' for a query with no tollgate.holder label.")
    @Nullable
    String holder;

    @Option(names = "--json", description = "Prints each record as a line of JSON.")
    boolean json;

    @Override
    protected int execute() throws IOException {
        ids.forEach(QueryFile::refuseInPlaceOfId);
        ids.forEach(QueryId::check);
        try (TollgateClient client = connect()) {
            String name = holder == null && canSayThatItIsAnother(client) ? Holder.ANOTHER : holder;
            for (String id : ids) {
                QueryRecord record = name == null
                        ? client.blocking().cancel(id)
                        : client.blocking().cancelAs(name, id);
                print(json, record, List.of(Wording.headline(record)));
            }
            return 0;
        }
    }

    /** Below that feature level the name passes for some other holder's, and ends nothing. */
    private static boolean canSayThatItIsAnother(TollgateClient client) {
        return Capability.DISCLAIMED_ENDINGS.isIn(
                BlockingClient.await(client.topology()).featureLevel());
    }
}
