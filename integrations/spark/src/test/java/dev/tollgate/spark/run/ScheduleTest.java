package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScheduleTest {
    private static final int SLOTS = 4;
    private static final Map<String, Integer> SITES = Map.of("fra", SLOTS, "sin", SLOTS);

    private final Schedule schedule = new Schedule();

    @Test
    void aStatementIsRefusedForTheSiteAtWhichTooMuchIsDueBeforeIt() {
        assertThat(offer(entry(0, 10, 1, "sin", 24))).isNull();

        assertThat(offer(entry(0, 10, 1, "sin", 8))).isEqualTo(new Schedule.Obstacle("sin", 24, false));
        assertThat(offer(entry(0, 10, 1, "fra", 8))).isNull();
        assertThat(offer(entry(0, 20, 1, "sin", 8))).isNull();
    }

    @Test
    void anEndedStatementIsInNobodysWay() {
        Schedule.Entry first = entry(0, 10, 1, "sin", 30);
        schedule.add(first);
        schedule.remove(first);

        assertThat(offer(entry(0, 10, 1, "sin", 30))).isNull();
    }

    @Test
    void aStatementWithNothingInItsWayMayTryWhateverItsEstimate() {
        assertThat(offer(entry(0, 10, 1, "sin", 100))).isNull();
    }

    @Test
    void anEarlierDeadlineGoesFirstUnlessThatMakesAnAdmittedStatementLate() {
        assertThat(offer(entry(0, 20, 1, "sin", 60))).isNull();

        assertThat(offer(entry(0, 10, 1, "sin", 8))).isNull();
        assertThat(offer(entry(0, 9, 1, "sin", 16))).isEqualTo(new Schedule.Obstacle("sin", 0, true));
    }

    @Test
    void aFarMoreValuableStatementJoinsALongerQueue() {
        schedule.add(entry(0, 10, 1, "sin", 28));

        assertThat(offer(entry(0, 10, 0.1, "sin", 4))).isNotNull();
        assertThat(offer(entry(0, 10, 1, "sin", 4))).isNull();
    }

    @Test
    void batchIsNotPromisedTheSlotsThatDashboardsKeepTaking() {
        schedule.add(entry(0, 100, 1, "sin", 1));
        for (int second = 0; second < 15; second++) {
            schedule.admitted(entry(second, 15, 5, "sin", 3.8));
        }

        assertThat(schedule.offer(entry(15, 60, 1, "sin", 40), SITES, 15)).isNotNull();
        assertThat(schedule.offer(entry(40, 60, 1, "sin", 40), SITES, 40)).isNull();
    }

    /** Tasks of up to a second run earliest deadline first, and each statement takes from 0.7 to 1.3 times its estimate. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void atTwiceTheCapacityTheAdmittedEndOnTimeAndTheSlotsStayBusy(int seed) {
        record Job(Schedule.Entry entry, double dueS, double[] leftS) {}
        Random random = new Random(seed);
        List<Job> jobs = new ArrayList<>();
        Map<Job, Double> endS = new HashMap<>();
        double[] freeAtS = new double[SLOTS];
        double usedS = 0;
        int admitted = 0;
        int late = 0;
        for (double nowS = 0; nowS < 600; nowS += 0.01) {
            boolean batch = random.nextDouble() < 0.004;
            if (batch || random.nextDouble() < 0.06) {
                double workS = (batch ? 20 : 1) * random.nextDouble();
                double error = random.nextDouble(0.7, 1.3);
                double[] leftS = {workS * error};
                double dueS = nowS + (batch ? 60 : 15);
                Schedule.Entry entry = new Schedule.Entry(nowS, dueS, batch ? 1 : 5);
                entry.expect(() -> Map.of("sin", leftS[0] / error), 1 + workS / SLOTS);
                if (schedule.offer(entry, SITES, nowS) == null) {
                    schedule.admitted(entry);
                    jobs.add(new Job(entry, dueS, leftS));
                    jobs.sort(Comparator.comparingDouble(Job::dueS));
                    admitted++;
                }
            }
            for (int slot = 0; slot < SLOTS && !jobs.isEmpty(); slot++) {
                if (freeAtS[slot] <= nowS) {
                    Job job = jobs.get(0);
                    double taskS = Math.min(1, job.leftS()[0]);
                    job.leftS()[0] -= taskS;
                    usedS += taskS;
                    freeAtS[slot] = nowS + taskS;
                    double lastS = endS.merge(job, nowS + taskS, Math::max);
                    if (job.leftS()[0] <= 0) {
                        late += lastS > job.dueS() ? 1 : 0;
                        schedule.remove(jobs.remove(0).entry());
                    }
                }
            }
        }

        assertThat(late).isLessThan(admitted / 100);
        assertThat(usedS).isGreaterThan(0.9 * 600 * SLOTS);
        assertThat(admitted).as("of about 3,600 dashboards").isGreaterThan(3200);
    }

    private Schedule.Obstacle offer(Schedule.Entry entry) {
        return schedule.offer(entry, SITES, 0);
    }

    private static Schedule.Entry entry(double atS, double withinS, double value, String site, double slotS) {
        Schedule.Entry entry = new Schedule.Entry(atS, atS + withinS, value);
        entry.expect(() -> Map.of(site, slotS), slotS / SLOTS);
        return entry;
    }
}
