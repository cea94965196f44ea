package dev.tollgate.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestBodyTest {
    private final Room.Kinds rooms = new Room.Kinds(
            new Room(8000), new Room(8000), new Room(8000), new Room(8000), new Room(1), new Room(1), new Room(1));

    @Test
    void oneTenantsStalledBodiesLeaveRoomForAnothers() {
        List<RequestBody> stalled = new ArrayList<>();
        assertThatThrownBy(() -> {
                    while (stalled.size() < 100) {
                        stalled.add(arrived("hog", 100));
                    }
                })
                .isInstanceOf(HttpRefusal.class);
        assertThat(stalled).hasSize(80);
        assertThat(arrived("polite", 500).take()).hasSize(500);
        stalled.forEach(RequestBody::free);
        assertThat(arrived("hog", 7000).take()).hasSize(7000);
    }

    @Test
    void wideQueriesLeaveRoomForAnOrdinaryOneOfTheSameCaller() {
        arrived("no token", 7900);

        assertThatThrownBy(() -> arrived("no token", 5000)).isInstanceOf(HttpRefusal.class);
        assertThat(arrived("no token", 200).take()).hasSize(200);
    }

    @Test
    void queriesThatFillTheirRoomLeaveThatOfRenewals() {
        String padding = " ".repeat(7000);
        batch("{'ops':[{'op':'submit','qu", "ery':{}}]}" + padding);

        assertThatThrownBy(() -> batch("{'ops':[{'op':'get','id':'a'}]}" + padding))
                .isInstanceOf(HttpRefusal.class);
        assertThat(batch("{'ops':[{'op':'renew','id':'query'}]}" + padding).isAboutLeases())
                .isTrue();
    }

    @Test
    void batchesOfEndingsLeaveRoomForOneOfRenewals() {
        assertThatThrownBy(() -> IntStream.range(0, 100).forEach(batch -> batch("'cancel'" + " ".repeat(92))))
                .isInstanceOf(HttpRefusal.class);
        assertThat(batch("'renew'" + " ".repeat(500)).isAboutLeases()).isTrue();
    }

    @Test
    void aBatchThatOnlyLookedLikeRenewalsGivesTheirRoomBack() {
        RequestBody disguised = batch(" ".repeat(7000));
        disguised.countOps(1, false);

        assertThat(disguised.isAboutLeases()).isFalse();
        assertThat(batch(" ".repeat(7000)).isAboutLeases()).isTrue();
    }

    private RequestBody batch(String... chunks) {
        RequestBody body = new RequestBody(endpoint(Endpoint.Cargo.OPS), rooms, "no token");
        for (String chunk : chunks) {
            body.add(Buffer.buffer(chunk.replace('\'', '"')));
        }
        return body;
    }

    private static Endpoint endpoint(Endpoint.Cargo cargo) {
        return new Endpoint("POST", "/", Authenticator.Access.OPEN, Limits.QUERY_BYTES, exchange -> {}).carrying(cargo);
    }

    private RequestBody arrived(String caller, int bytes) {
        RequestBody body = new RequestBody(endpoint(Endpoint.Cargo.OTHER), rooms, caller);
        body.add(Buffer.buffer(new byte[bytes]));
        return body;
    }
}
