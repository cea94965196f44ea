package dev.tollgate.replica.raft.health;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.replica.raft.peers.CoreSupply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway.Init")
class CoreMeterTest {
    @TempDir
    Path proc;

    @Test
    void itCountsOnlyTheAllowedCoresAndWhatTheHostWouldLeaveOfTheIdleOnes() throws IOException {
        CoreMeter meter = new CoreMeter(proc);
        assertThat(read(meter, 0, "0-1,3", 8)).isNull();

        CoreSupply supply = requireNonNull(read(meter, 1, "0-1,3", 8));

        assertThat(supply.used()).isEqualTo(0.9);
        assertThat(supply.stolenShare()).isEqualTo(0.5);
        assertThat(supply.obtainable()).isCloseTo(0.9 + 3 * 0.2 * 0.5, within(1e-9));
        assertThat(supply.leaderLostShare()).isCloseTo(0.3 + 0.25, within(1e-9));
        assertThat(requireNonNull(read(meter, 2, "0-1,3", 1)).obtainable()).isOne();
    }

    @Test
    void itStartsOverOnOtherCores() throws IOException {
        CoreMeter meter = new CoreMeter(proc);
        read(meter, 0, "0-1", 8);
        long before = requireNonNull(read(meter, 1, "0-1", 8)).place();

        assertThat(read(meter, 2, "2", 8)).isNull();
        CoreSupply supply = requireNonNull(read(meter, 3, "2", 8));

        assertThat(supply.place()).isNotEqualTo(before);
        assertThat(supply.stolenShare()).isZero();
    }

    @Test
    void aSystemWithoutTheCountersGivesNoFigure() {
        CoreMeter meter = new CoreMeter(proc);
        meter.read(0, 0, 8, null);
        assertThat(meter.read(1000, 10, 8, null)).isNull();
    }

    /** Core 2 is idle. The others compute for 40% of the time, and 40% is stolen. */
    private @Nullable CoreSupply read(CoreMeter meter, long second, String allowed, int quota) throws IOException {
        String busy = " %d 0 %d %d %d 0 0 %d %d 0\n"
                .formatted(30 * second, 10 * second, 15 * second, 5 * second, 40 * second, 7 * second);
        write(
                "stat",
                "cpu  1 1 1 1 1 1 1 1 0 0\ncpu0" + busy + "cpu1" + busy + "cpu2 0 0 0 " + 100 * second
                        + " 0 0 0 0 0 0\ncpu3" + busy + "intr 5 0\n");
        write("self/status", "Name:\tjava\nCpus_allowed:\tf\nCpus_allowed_list:\t" + allowed + "\n");
        write("sys/kernel/random/boot_id", "one\n");
        write("leader/schedstat", 250_000_000 * second + " " + 300_000_000 * second + " 9\n");
        return meter.read(1000 * second, 900 * second, quota, proc.resolve("leader"));
    }

    private void write(String name, String text) throws IOException {
        Files.createDirectories(requireNonNull(proc.resolve(name).getParent()));
        Files.writeString(proc.resolve(name), text);
    }
}
