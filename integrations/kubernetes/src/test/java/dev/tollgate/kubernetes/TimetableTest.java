package dev.tollgate.kubernetes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testing.KnownBug;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class TimetableTest {
    private static final int RATE = 20;
    private static final long END_S = 1_000_000;

    private record Booked(int pods, long deadlineS) {}

    @Property(seed = "1")
    void jobsWhoseLeasesEndTogetherAreAllStoppedInTime(
            @ForAll @Size(max = 200) List<@IntRange(min = 1, max = 500) Integer> jobs) {
        Timetable timetable = new Timetable(RATE);
        List<Booked> booked = new ArrayList<>();
        for (int pods : jobs) {
            long latestS = END_S - Timetable.deletionS(pods, RATE);
            booked.add(new Booked(pods, timetable.book("job" + booked.size(), pods, 0, latestS)));
        }

        double busyUntilS = 0;
        booked.sort(Comparator.comparing(Booked::deadlineS));
        for (Booked job : booked) {
            busyUntilS = Math.max(busyUntilS, (double) job.deadlineS()) + 2.0 * job.pods() / RATE;
        }
        assertThat(busyUntilS).isLessThanOrEqualTo(END_S + 2);
    }

    @Test
    void smallJobsShareASecondAndAJobDoesNotStandInItsOwnWay() {
        Timetable timetable = new Timetable(RATE);

        assertThat(List.of("a", "b", "c", "a").stream().map(job -> timetable.book(job, 1, 0, 100)))
                .containsExactly(100L, 100L, 99L, 100L);
        timetable.remove("b");
        assertThat(timetable.book("c", 1, 0, 100)).isEqualTo(100);
    }

    @Test
    void aDeadlineThatAnotherLeaderWroteIsAvoided() {
        Timetable timetable = new Timetable(RATE);
        timetable.note("wide", 400, 90);

        assertThat(timetable.book("small", 1, 0, 100)).isEqualTo(89);
    }

    @Test
    @KnownBug("NEW5060")
    void noTwoJobsNeedTheSameSecond() {
        Timetable timetable = new Timetable(RATE);
        long earliestS = END_S - new Timing(600, 30, 0).mostEarlyS(1008);

        assertThat(IntStream.range(0, 2000).mapToObj(job -> timetable.book("job" + job, 5, earliestS, END_S)))
                .doesNotHaveDuplicates();
    }

    @Test
    void aFullRangeNeverGivesAnEarlierDeadline() {
        Timetable timetable = new Timetable(RATE);
        timetable.note("wide", 400, 90);

        assertThat(timetable.book("small", 1, 90, 100)).isEqualTo(100);
    }
}
