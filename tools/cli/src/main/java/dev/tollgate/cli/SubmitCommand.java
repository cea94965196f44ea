package dev.tollgate.cli;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.Wording;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "submit", description = "Submits a query and prints the decision. It does not renew the lease.")
final class SubmitCommand extends ClientCommand {
    @Mixin
    private final QueryFile file = new QueryFile();

    @Option(names = "--json", description = "Prints the record as JSON.")
    boolean json;

    @Override
    protected int execute() throws IOException {
        Query written = file.read();
        try (TollgateClient client = connect()) {
            Query query = file.identify(written, client);
            announceWait(json, query);
            QueryRecord record = client.blocking().submit(query);
            print(json, record, Wording.of(record, query));
            return record.mayRun() ? 0 : REJECTED;
        }
    }
}
