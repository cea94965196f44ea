package dev.tollgate.pricing;

import dev.tollgate.model.Estate;
import dev.tollgate.pricing.Bulletin.Report;
import java.util.Arrays;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the other cells have said of their traffic and their levels, and how late it comes. */
final class Peers {
    /** A leader with less than this share of another's experience takes over all its levels. */
    private static final double NOVICE = 0.1;

    private static final double FORGOTTEN_AFTER_S = 30;
    private static final double LONGEST_DELAY_S = 10;
    private static final double NEWS_PERIOD_S = 0.1;
    /** Levels and endings change slowly, and are most of the bytes. */
    private static final double TABLES_PERIOD_S = 1;

    private static final double[] NOTHING = {};

    private static final class Peer {
        @Nullable
        Report report;

        double sentAtS;
        double heardAtS;
        double delayS;
        double tablesDueAtS = Double.NEGATIVE_INFINITY;
        double[] endings = NOTHING;
    }

    private final int cell;
    private final Curves curves;
    private final Peer[] peers;
    private int[][] ownedBy = new int[0][];
    private int[] everything = new int[0];
    private double ownValuesUntilS = Double.NEGATIVE_INFINITY;

    Peers(Estate estate, int cell, Curves curves) {
        this.cell = cell;
        this.curves = curves;
        peers = new Peer[estate.cellCount()];
        Arrays.setAll(peers, index -> new Peer());
        amend(estate);
    }

    void amend(Estate estate) {
        ownedBy = IntStream.range(0, peers.length).mapToObj(estate::ownedBy).toArray(int[][]::new);
        everything = IntStream.range(0, estate.resourceCount()).toArray();
    }

    double[] newsFor(int receiver, Report own, double[] endings, double nowS) {
        Peer peer = peers[receiver];
        double echoS = peer.report == null ? Bulletin.NO_ECHO : peer.sentAtS + nowS - peer.heardAtS;
        if (nowS < peer.tablesDueAtS) {
            return new Bulletin(own, nowS, echoS, NOTHING, NOTHING).write();
        }
        peer.tablesDueAtS = nowS + TABLES_PERIOD_S;
        int[] resources = peer.report != null && isNovice(peer.report, own) ? everything : ownedBy[cell];
        double[] levels = Arrays.stream(resources)
                .mapToDouble(resource -> curves.get(resource).level)
                .toArray();
        return new Bulletin(own, nowS, echoS, levels, endings).write();
    }

    void hear(int sender, Bulletin bulletin, Report own, double nowS) {
        Peer peer = peers[sender];
        peer.report = bulletin.report();
        peer.sentAtS = bulletin.sentAtS();
        peer.heardAtS = nowS;
        double delayS = (nowS - bulletin.echoS()) / 2;
        // An echo of an earlier leader's clock may be anything.
        if (bulletin.echoS() != Bulletin.NO_ECHO && delayS >= 0 && delayS < LONGEST_DELAY_S) {
            peer.delayS += (delayS - peer.delayS) / 10;
        }
        if (bulletin.endings().length > 0) {
            peer.endings = bulletin.endings();
        }
        if (bulletin.levels().length == 0 || nowS < ownValuesUntilS) {
            return;
        }
        curves.revalue(scale(own, nowS).value());
        if (bulletin.levels().length == everything.length && isNovice(own, bulletin.report())) {
            takeLevels(everything, bulletin.levels());
            curves.inheritExperience(bulletin.report().experienceS());
        } else if (bulletin.levels().length == ownedBy[sender].length && !isNovice(bulletin.report(), own)) {
            takeLevels(ownedBy[sender], bulletin.levels());
        }
    }

    /** Those of all the cells together. */
    double[] endings(double[] own) {
        double[] sums = own.clone();
        for (Peer peer : peers) {
            for (int slot = 0; slot < peer.endings.length; slot++) {
                sums[slot] += peer.endings[slot];
            }
        }
        return sums;
    }

    void forgetSilent(double nowS) {
        for (Peer peer : peers) {
            if (nowS - peer.heardAtS > FORGOTTEN_AFTER_S) {
                peer.report = null;
                peer.endings = NOTHING;
            }
        }
    }

    /** Of all the cells' traffic together, so that all set their prices in the same units. */
    Scale scale(Report own, double nowS) {
        double weights = own.weight() + sum(Report::weight);
        if (weights == 0) {
            return Scale.UNKNOWN;
        }
        double[] means = new double[Census.FIGURES];
        blend(means, own, weights);
        for (Peer peer : peers) {
            if (peer.report != null) {
                blend(means, peer.report, weights);
            }
        }
        if (nowS < ownValuesUntilS) {
            means[Census.VALUE] = own.means()[Census.VALUE];
            means[Census.LOG_VALUE] = own.means()[Census.LOG_VALUE];
        }
        return Scale.of(means);
    }

    /** Values have slumped here. If they have everywhere, the others' values and levels are out of date for a moment. */
    void doubtValues(Report own, double nowS) {
        ownValuesUntilS = nowS + TABLES_PERIOD_S + 2 * stalenessS(own);
    }

    double usualShare(double ownPerS) {
        return ownPerS / (ownPerS + sum(report -> report.weight() > 0 ? report.usualPerS() : 0));
    }

    double presentShare(double ownPerS) {
        return ownPerS / (ownPerS + sum(report -> report.weight() > 0 ? report.perS() : 0));
    }

    /** How long an admission anywhere takes to be seen here, on average. This cell's own are seen at once. */
    double stalenessS(Report own) {
        double delays = 0;
        for (Peer peer : peers) {
            delays += peer.report == null ? 0 : peer.report.weight() * (peer.delayS + NEWS_PERIOD_S / 2);
        }
        return delays == 0 ? 0 : delays / (own.weight() + sum(Report::weight));
    }

    private double sum(ToDoubleFunction<Report> figure) {
        double sum = 0;
        for (Peer peer : peers) {
            sum += peer.report == null ? 0 : figure.applyAsDouble(peer.report);
        }
        return sum;
    }

    private void takeLevels(int[] resources, double[] levels) {
        for (int i = 0; i < resources.length; i++) {
            curves.get(resources[i]).level = levels[i];
        }
    }

    private static void blend(double[] means, Report report, double weights) {
        for (int figure = 0; figure < means.length; figure++) {
            means[figure] += report.means()[figure] * report.weight() / weights;
        }
    }

    private static boolean isNovice(Report one, Report other) {
        return one.experienceS() + 1 < NOVICE * other.experienceS();
    }
}
