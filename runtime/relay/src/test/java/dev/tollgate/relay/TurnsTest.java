package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TurnsTest {
    @Test
    void aSlowCallHoldsUpOnlyItsOwnCaller() {
        Vertx vertx = Vertx.vertx();
        Turns turns = new Turns(vertx, 1);
        Promise<String> slow = Promise.promise();
        turns.run("a", slow::future);
        Future<String> behind = turns.run("a", () -> Future.succeededFuture("behind"));

        assertThat(turns.run("b", () -> Future.succeededFuture("other")).await())
                .isEqualTo("other");
        assertThat(behind.isComplete()).isFalse();
        slow.fail("no answer");
        assertThat(behind.await()).isEqualTo("behind");
        vertx.close().await();
    }
}
