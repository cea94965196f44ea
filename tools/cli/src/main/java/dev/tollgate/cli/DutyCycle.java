package dev.tollgate.cli;

/** Says when work that knows only full speed must pause, so that on average it runs at a lower one. */
final class DutyCycle {
    /** How far the work may get ahead of its speed, or make up for a pause that was too long. */
    static final double SLACK_MS = 50;

    private long atMs;
    private double speed = 1;
    private double aheadMs;
    private boolean paused;

    DutyCycle(long nowMs) {
        atMs = nowMs;
    }

    /** Whether it must be paused until the next call. A call that comes late is made up for. */
    boolean pauses(double nextSpeed, long nowMs) {
        aheadMs = Math.max(-SLACK_MS, aheadMs + ((paused ? 0 : 1) - speed) * (nowMs - atMs));
        atMs = nowMs;
        speed = nextSpeed;
        paused = speed == 0 || (speed < 1 && aheadMs > (paused ? 0 : SLACK_MS));
        return paused;
    }
}
