package dev.tollgate.cli;

import static java.util.Objects.requireNonNull;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.Wording;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.CapacityView.ResourceView;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "explain",
        description = "Says why a query was refused or placed where it was, and what would change that. It reserves"
                + " nothing.")
final class ExplainCommand extends ClientCommand {
    @Parameters(
            paramLabel = "QUERY_FILE|ID",
            description = "A name with a slash, or that ends in .json, .yaml or .yml, is a file.")
    String subject = "";

    @Option(names = "--json", description = "Prints the explanation as JSON.")
    boolean json;

    @Override
    protected int execute() throws IOException {
        Query query = QueryFile.looksLikeOne(subject) ? Documents.read(Path.of(subject), Query.class) : null;
        try (TollgateClient client = connect()) {
            TollgateClient.Lookup found = Onlooker.read(client, query == null ? subject : query.id());
            if (query == null && found.record() == null) {
                complain(Wording.undecided(subject, found));
                return 1;
            }
            boolean foreign = query != null && found.record() != null && !ownsItsId(client, query);
            if (foreign) {
                complain("The file's ID belongs to a different query. This is what a new ID would get.");
            }
            Explanation explanation = explain(client, query, foreign ? null : found.record());
            print(json, explanation, explanation.lines());
            return 0;
        }
    }

    /** The ID is decided already, so submitting changes nothing and only compares the two queries. */
    private static boolean ownsItsId(TollgateClient client, Query query) {
        try {
            client.blocking().submit(query);
            return true;
        } catch (TollgateException refusal) {
            if (refusal.original() == null) {
                throw refusal;
            }
            return false;
        }
    }

    private static Explanation explain(TollgateClient client, @Nullable Query query, @Nullable QueryRecord record) {
        Decision quote = query == null ? null : client.blocking().quote(query);
        Decision subject = record != null ? record.decision() : requireNonNull(quote);
        Set<String> named = new HashSet<>(Explanation.amounts(subject).keySet());
        Pace pace = null;
        if (subject instanceof Decision.Admission admission) {
            Placement placement = admission.placement();
            if (placement.floor() == 0) {
                placement.parts().forEach(part -> named.addAll(Explanation.resources(part)));
            }
            if (record != null && record.held() && placement.paced()) {
                pace = BlockingClient.await(Pace.read(client, record.id(), placement.floor()));
            }
        }
        List<Explanation.Alternative> alternatives = List.of();
        if (query != null && quote != null) {
            query.inputs().forEach(input -> named.addAll(input.sites()));
            alternatives = quoteAll(client, Variations.of(query, quote));
        }
        List<ResourceView> resources = client.blocking().capacity().resources().stream()
                .filter(resource -> named.contains(resource.name()))
                .toList();
        return new Explanation(query, record, pace, quote, alternatives, resources);
    }

    private static List<Explanation.Alternative> quoteAll(TollgateClient client, Map<String, Query> variations) {
        Map<String, CompletableFuture<Decision>> quotes = new LinkedHashMap<>();
        variations.forEach((change, variant) -> quotes.put(change, client.quote(variant)));
        List<Explanation.Alternative> alternatives = new ArrayList<>();
        quotes.forEach(
                (change, quote) -> alternatives.add(new Explanation.Alternative(change, BlockingClient.await(quote))));
        return alternatives;
    }
}
