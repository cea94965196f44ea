package dev.tollgate.pricing;

import java.nio.DoubleBuffer;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** What a leader leaves for its successor. Times are counted from the moment of writing, since clocks differ. */
final class Notes {
    /** Notes in any other form are ignored, and the prices are learned afresh. */
    private static final double FORM = 3;

    private Notes() {}

    static double[] write(Census census, Curves curves, Bursts bursts, double nowS) {
        DoubleStream.Builder out = DoubleStream.builder().add(FORM).add(curves.experienceS());
        DoubleStream.of(census.means()).forEach(out);
        out.add(census.queries()).add(curves.levelsValue()).add(curves.count());
        IntStream.range(0, curves.count()).mapToObj(curves::get).forEach(curve -> out.add(curve.level));
        bursts.write(out, nowS);
        return out.build().toArray();
    }

    /** The estate may have grown since they were written, but never shrinks. */
    static void read(double[] notes, Census census, Curves curves, Bursts bursts, double writtenAtS) {
        DoubleBuffer in = DoubleBuffer.wrap(notes);
        if (!in.hasRemaining() || in.get() != FORM) {
            return;
        }
        curves.inheritExperience(in.get());
        double[] means = new double[Census.FIGURES];
        in.get(means);
        census.inherit(means, in.get());
        curves.revalue(in.get());
        for (int resource = 0, count = (int) in.get(); resource < count; resource++) {
            curves.get(resource).level = in.get();
        }
        bursts.read(in, writtenAtS);
    }
}
