package dev.tollgate.replica.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Manifest;
import dev.tollgate.replica.store.Position;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CheckpointScheduleTest {
    @Test
    void aBusyLogWaitsForTheGapButNotForEver() {
        assertThat(mibBetweenCheckpoints(1000)).containsOnly(32);
        assertThat(mibBetweenCheckpoints(50)).containsOnly(60);
        assertThat(mibBetweenCheckpoints(1)).containsOnly(128);
    }

    private static List<Integer> mibBetweenCheckpoints(long msPerMib) {
        CheckpointSchedule schedule = new CheckpointSchedule(RaftTuning.DEFAULT);
        List<Integer> gaps = new ArrayList<>();
        for (int mib = 1, last = 0; mib < 1000; mib++) {
            if (schedule.applied(1 << 20, mib * msPerMib)) {
                schedule.saved(new Checkpoint(Path.of(""), new Position(1, mib), List.of(), new Manifest(Map.of()), 0));
                gaps.add(mib - last);
                last = mib;
            }
        }
        return gaps.subList(1, gaps.size());
    }
}
