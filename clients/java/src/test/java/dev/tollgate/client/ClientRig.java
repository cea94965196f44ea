package dev.tollgate.client;

import dev.tollgate.model.Exchange;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** Two fake nodes, and clients that prefer the first. */
@Timeout(60)
abstract class ClientRig {
    final FakeNode first = new FakeNode();
    final FakeNode second = new FakeNode();
    final List<Exchange> recorded = new CopyOnWriteArrayList<>();
    private final List<TollgateClient> clients = new ArrayList<>();

    static Query query(String id) {
        return Query.of(id, 60, List.of(Input.of(List.of("a"), 1, 1)));
    }

    TollgateClient client() {
        return client(options -> options);
    }

    TollgateClient client(UnaryOperator<ClientOptions> edit) {
        ClientOptions options =
                ClientOptions.of(List.of(first.url(), second.url())).withRecorder(recorded::add);
        clients.add(TollgateClient.connect(edit.apply(options)));
        return clients.get(clients.size() - 1);
    }

    @AfterEach
    void stop() {
        clients.forEach(TollgateClient::close);
        first.close();
        second.close();
    }
}
