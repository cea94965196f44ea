package dev.tollgate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A far leader gets each submit twice, and refuses the first copy as busy. */
@Timeout(120)
class CopiedSubmitTest implements CellRoute.Replicas {
    private static final Query QUERY =
            Query.of("q@a", 1, List.of(new Input("", List.of("a"), 0, 1, 0, false, null, null)));

    private final EventLoops loops = new EventLoops();
    private final EventLoops leaderLoops = new EventLoops();
    private final CellRoute route = new CellRoute(0, "far", "leader", this);
    private final Mesh<Envelope> mesh =
            new Mesh<>(loops, null, Envelope.class, (reply, from) -> route.finish((Envelope.Reply) reply));
    private final Set<Long> refused = ConcurrentHashMap.newKeySet();
    private final String address;
    private volatile @Nullable Answer toSecondCopy = new Answer.Unknown("let in");

    CopiedSubmitTest() throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = "127.0.0.1:" + free.getLocalPort();
        }
        new Mesh<>(leaderLoops, null, Envelope.class, this::lead).listen(Address.parse(address));
        loops.vertx().setPeriodic(50, timer -> route.sweep());
    }

    @AfterEach
    void stop() {
        loops.close();
        leaderLoops.close();
    }

    @Test
    void theCallerHearsOfTheCopyThatWasLetInAndOtherwiseOfTheRefusal() {
        Answer answer = submit();
        while (answer.equals(Answer.OVERLOADED)) {
            answer = submit();
        }
        assertThat(answer).isEqualTo(toSecondCopy);
        toSecondCopy = Answer.OVERLOADED;
        assertThat(submit()).isEqualTo(Answer.OVERLOADED);
        toSecondCopy = null;
        assertThat(submit()).isEqualTo(Answer.OVERLOADED);
    }

    private Answer submit() {
        CompletableFuture<Envelope.Reply> reply = new CompletableFuture<>();
        route.call(new Request.Submit(QUERY, 30_000), null, Deadline.after(30_000), reply::complete);
        return reply.join().answer();
    }

    /** Its slow receipts make it look far away. */
    private void lead(Envelope envelope, Connection<Envelope> from) {
        long call = ((Envelope.Ask) envelope).call();
        Answer answer = refused.add(call) ? Answer.OVERLOADED : toSecondCopy;
        LockSupport.parkNanos(answer == Answer.OVERLOADED ? 150_000_000 : 400_000_000);
        if (answer != null) {
            from.send(new Envelope.Reply(0, call, answer, null));
        }
    }

    @Override
    public List<String> names() {
        return List.of();
    }

    @Override
    public Connection<Envelope> connectionTo(String name) {
        return mesh.to(address);
    }

    @Override
    public Connection<Envelope> connectionFor(String name, Envelope.Ask ask, boolean busy) {
        return mesh.to(address);
    }

    @Override
    public Envelope.WhoLeads whoLeads(Envelope.@Nullable Commit seen) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean send(String name, Envelope envelope) {
        throw new UnsupportedOperationException();
    }
}
