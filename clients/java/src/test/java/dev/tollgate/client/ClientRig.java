package dev.tollgate.client;

import dev.tollgate.model.Exchange;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Two fake nodes, and clients that prefer the first, all in virtual time. */
abstract class ClientRig {
    final VirtualLoop loop = new VirtualLoop();
    private final FakeNetwork network = new FakeNetwork(loop);
    final FakeNode first = node();
    final FakeNode second = node();
    final List<Exchange> recorded = new ArrayList<>();

    static Query query(String id) {
        return Query.of(id, 60, List.of(Input.of(List.of("a"), 1, 1)));
    }

    final FakeNode node() {
        return node("http");
    }

    final FakeNode node(String scheme) {
        return network.addNode(scheme);
    }

    TollgateClient client() {
        return client(options -> options);
    }

    TollgateClient client(UnaryOperator<ClientOptions> edit) {
        ClientOptions options =
                ClientOptions.of(List.of(first.url(), second.url())).withRecorder(recorded::add);
        return new TollgateClient(loop, network, edit.apply(options));
    }
}
