package dev.tollgate.pricing;

import java.nio.DoubleBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What one cell's prices tell another's.
 *
 * @param echoS the receiver's last sending time plus how long the sender has held it, or {@link #NO_ECHO}
 * @param levels of the sender's resources, or of all if the receiver is new; empty if they were sent a moment ago
 * @param endings see {@link Endings#unusual}; likewise
 */
record Bulletin(Report report, double sentAtS, double echoS, double[] levels, double[] endings) {
    /**
     * What a cell says of itself.
     *
     * @param weight how much its means count, by its traffic and by how many queries it has seen
     */
    record Report(double experienceS, double weight, double usualPerS, double perS, double[] means) {}

    static final double NO_ECHO = -1;

    private static final int HEADER = 7;

    /** Null if it is from a cell that follows another policy. */
    static @Nullable Bulletin read(double[] news) {
        if (news.length < HEADER + Census.FIGURES) {
            return null;
        }
        DoubleBuffer in = DoubleBuffer.wrap(news);
        Report report = new Report(in.get(), in.get(), in.get(), in.get(), take(in, Census.FIGURES));
        return new Bulletin(report, in.get(), in.get(), take(in, (int) in.get()), take(in, in.remaining()));
    }

    double[] write() {
        return DoubleBuffer.allocate(HEADER + Census.FIGURES + levels.length + endings.length)
                .put(report.experienceS())
                .put(report.weight())
                .put(report.usualPerS())
                .put(report.perS())
                .put(report.means())
                .put(sentAtS)
                .put(echoS)
                .put(levels.length)
                .put(levels)
                .put(endings)
                .array();
    }

    private static double[] take(DoubleBuffer in, int count) {
        double[] taken = new double[count];
        in.get(taken);
        return taken;
    }
}
