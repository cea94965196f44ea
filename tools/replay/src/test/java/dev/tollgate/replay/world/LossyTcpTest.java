package dev.tollgate.replay.world;

import static dev.tollgate.replay.world.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossyTcpTest {
    private static final long ROUND_TRIP = 100 * MILLISECOND;

    private final LossyTcp tcp = new LossyTcp();

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "nothing is lost,                       0,  100,    ,    0",
        "a lone packet waits for the timeout,   1,  100,    ,  300",
        "the second timeout is no longer,       2,  100,    ,  600",
        "and then they double,                  4,  100,    , 2400",
        "a later write shows the gap,           1,  100,  60,  160",
        "but it may only have overtaken,        1,  100,   5,  125",
        "or come too late to help,              1,  100, 250,  300",
        "three packets behind it leave no doubt, 1, 5000,   ,  100",
        "a lost repeat waits for the timeout,   2,  100,  60,  460",
        "unless a write follows that too,       2,  100, 310,  425"
    })
    void aLostPacketIsSentAgain(String what, int losses, int bytes, Long nextWriteMs, long throughMs) {
        AtomicInteger left = new AtomicInteger(losses);
        LongSupplier through = tcp.write(0, bytes, ROUND_TRIP, () -> left.getAndDecrement() > 0);
        if (nextWriteMs != null) {
            tcp.write(nextWriteMs * MILLISECOND, 100, ROUND_TRIP, () -> false);
        }
        assertThat(through.getAsLong()).isEqualTo(throughMs * MILLISECOND);
    }
}
