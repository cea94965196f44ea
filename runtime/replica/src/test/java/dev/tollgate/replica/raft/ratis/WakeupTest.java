package dev.tollgate.replica.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.AwaitForSignal;
import org.junit.jupiter.api.Test;

class WakeupTest {
    @Test
    void signalsThatComeBeforeAWaitEndThatOneWait() throws InterruptedException {
        Wakeup wakeup = new Wakeup("test");

        wakeup.signal();
        wakeup.signal();

        assertThat(wakeup.await(1, TimeUnit.MILLISECONDS)).isTrue();
        assertThat(wakeup.await(1, TimeUnit.MILLISECONDS)).isFalse();
    }

    /** Once this fails, {@link Wakeup} can go. */
    @Test
    void ratisForgetsSuchASignal() throws InterruptedException {
        AwaitForSignal ratis = new AwaitForSignal("test");

        ratis.signal();

        assertThat(ratis.await(1, TimeUnit.MILLISECONDS)).isFalse();
    }
}
