package dev.tollgate.replica.crash;

/** A crash just before the {@code repeat}th step of that name, at the scene's victim. */
record CrashPoint(Scene scene, Crash crash, String step, int repeat) {
    enum Crash {
        /** The victim keeps all that it has written. */
        KILL,
        /** The victim keeps only what it has synced. */
        POWER_LOSS,
        /** So does every other replica, at the same instant. */
        BLACKOUT
    }

    @Override
    public String toString() {
        return scene + ": " + crash + " before " + step + " #" + repeat;
    }
}
