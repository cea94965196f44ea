package dev.tollgate.kubernetes;

import java.util.HashMap;
import java.util.Map;

/**
 * When Kubernetes would delete each running Job's pods, if every copy of the controller were lost now. Its Job controller
 * makes only so many calls a second for all Jobs together, so Jobs whose deadlines coincide would be stopped late. Each
 * therefore gets seconds of its own. All times are Unix seconds.
 */
final class Timetable {
    /** The Job controller may make so many calls at once. That is 30 by default, whatever its rate. */
    private static final int BURST = 30;

    /** It records no more events for one Job. */
    private static final int MOST_EVENTS = 25;

    /** The Job's own status and events. */
    private static final int CALLS_FOR_A_JOB = 5;

    private record Slot(long startS, long seconds, long callsEachSecond) {}

    private final int callsPerS;
    private final Map<String, Slot> slots = new HashMap<>();
    private final Map<Long, Long> callsBySecond = new HashMap<>();

    Timetable(int callsPerS) {
        this.callsPerS = callsPerS;
    }

    /** How much longer than for a small Job it takes to delete so many pods. */
    static long deletionS(int pods, int callsPerS) {
        return Math.max(0, calls(pods) - BURST) / callsPerS;
    }

    /** Gives the Job the latest free time in the range for its deadline, or the range's end if none is free. */
    synchronized long book(String job, int pods, long earliestS, long latestS) {
        remove(job);
        Slot wanted = slot(latestS, pods);
        long startS = latestS;
        for (long second = startS + wanted.seconds() - 1; second >= startS && startS >= earliestS; second--) {
            if (callsBySecond.getOrDefault(second, 0L) + wanted.callsEachSecond() > callsPerS) {
                startS = Math.min(startS, second - wanted.seconds());
            }
        }
        startS = startS < earliestS ? latestS : startS;
        note(job, pods, startS);
        return startS;
    }

    /** For the deadline that the Job has, whoever wrote it. */
    synchronized void note(String job, int pods, long startS) {
        Slot slot = slot(startS, pods);
        if (!slot.equals(slots.get(job))) {
            remove(job);
            slots.put(job, slot);
            count(slot, 1);
        }
    }

    synchronized void remove(String job) {
        Slot slot = slots.remove(job);
        if (slot != null) {
            count(slot, -1);
        }
    }

    private void count(Slot slot, int sign) {
        for (long second = slot.startS(); second < slot.startS() + slot.seconds(); second++) {
            callsBySecond.merge(second, sign * slot.callsEachSecond(), (a, b) -> a + b == 0 ? null : a + b);
        }
    }

    private Slot slot(long startS, int pods) {
        long calls = calls(pods);
        return new Slot(startS, (calls + callsPerS - 1) / callsPerS, Math.min(calls, callsPerS));
    }

    /** Each pod is deleted, loses its finalizer, and gets an event. */
    private static long calls(int pods) {
        return 2L * pods + Math.min(pods, MOST_EVENTS) + CALLS_FOR_A_JOB;
    }
}
