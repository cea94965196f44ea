package dev.tollgate.pricing;

import java.nio.DoubleBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;

/**
 * What the other cells have said of their pressure, and how late their news comes. Gossip is a {@link PressureReport}
 * and its {@link Section}s, followed by the sender's time and an echo of the receiver's, so that no two clocks are compared.
 *
 * <p>A cell that has the last report is sent only the {@link PressureChanges}, behind a mark and the time of that report.
 * One that finds that it has missed some echoes no time, and is then sent a whole report.
 */
final class PeerPressures {
    private static final double[] NOTHING = {};
    private static final int TIMES = 2;
    /** An echo of an earlier leader's clock may be anything. */
    private static final double LONGEST_DELAY_S = 10;

    /** The first figure of changes. No report or section starts with it. */
    private static final double CHANGES = -4;

    /** A cell that is not heard for this long may have a new leader, which cannot ask for a whole report. */
    private static final double LONGEST_SILENCE_S = 2;

    /** A cell's own figures at one step. */
    record News(PressureReport report, double[] protection) {}

    private static final class Peer {
        PressureReport report = PressureReport.EMPTY;
        double[] protection = NOTHING;
        double sentAtS = Double.NaN;
        double heardAtS;
        double delayS;
        boolean told;

        /** Whether changes have come that do not follow the report that is held. */
        boolean hasGap;

        boolean wantsWhole = true;
        double toldOfS = Double.NaN;
    }

    private final Map<Integer, Peer> peers = new TreeMap<>();
    private final Supplier<News> own;
    private final BinaryOperator<PressureReport> changesBetween;

    // The last two steps that any cell was told of.
    private PressureReport told = PressureReport.EMPTY;
    private double toldOfS = Double.NaN;
    private double earlierS = Double.NaN;
    private PressureReport changes = PressureReport.EMPTY;
    private double[] protection = NOTHING;
    private boolean hasStepped = true;

    /** @param changesBetween the report that was told and the present one */
    PeerPressures(Supplier<News> own, BinaryOperator<PressureReport> changesBetween) {
        this.own = own;
        this.changesBetween = changesBetween;
    }

    void hear(int cell, double[] news, int resourceCount, double nowS) {
        int end = news.length - TIMES;
        boolean isWhole = end < TIMES || news[0] != CHANGES;
        double[] figures = Arrays.copyOfRange(news, isWhole ? 0 : TIMES, Math.max(0, end));
        PressureReport report = PressureReport.read(Section.head(figures), resourceCount);
        if (report != null) {
            Peer peer = peer(cell);
            peer.report = isWhole ? report : PressureChanges.applied(report, peer.report);
            peer.hasGap = !isWhole && (peer.hasGap || (news[1] != peer.sentAtS && news[end] != peer.sentAtS));
            peer.wantsWhole = Double.isNaN(news[end + 1]);
            peer.protection = Section.tail(figures);
            peer.sentAtS = news[end];
            peer.heardAtS = nowS;
            double delayS = (nowS - news[end + 1]) / 2;
            peer.delayS = delayS >= 0 && delayS < LONGEST_DELAY_S ? delayS : peer.delayS;
        }
    }

    /**
     * Each cell is told once after {@link #haveNews}. If that is lost, the next news soon follows.
     *
     * @param readsChanges whether every cell's release does
     */
    double[] newsFor(int cell, double nowS, boolean readsChanges) {
        Peer peer = peer(cell);
        if (peer.told) {
            return NOTHING;
        }
        peer.told = true;
        if (hasStepped) {
            takeStep(nowS, readsChanges);
        }
        boolean isWhole = !readsChanges
                || peer.wantsWhole
                || peer.toldOfS != earlierS
                || nowS - peer.heardAtS > LONGEST_SILENCE_S;
        peer.toldOfS = toldOfS;
        double[] figures = Section.join((isWhole ? told : changes).write(), protection);
        DoubleBuffer news = DoubleBuffer.allocate((isWhole ? 0 : TIMES) + figures.length + TIMES);
        if (!isWhole) {
            news.put(CHANGES).put(earlierS);
        }
        return news.put(figures)
                .put(toldOfS)
                .put(peer.hasGap ? Double.NaN : peer.sentAtS + nowS - peer.heardAtS)
                .array();
    }

    /** A whole report is what the changes add up to, so that all cells hold the same. */
    private void takeStep(double nowS, boolean readsChanges) {
        News present = own.get();
        changes = readsChanges ? changesBetween.apply(told, present.report) : PressureReport.EMPTY;
        told = readsChanges ? PressureChanges.applied(changes, told) : present.report;
        protection = present.protection;
        earlierS = toldOfS;
        toldOfS = nowS;
        hasStepped = false;
    }

    void haveNews() {
        peers.values().forEach(peer -> peer.told = false);
        hasStepped = true;
    }

    /** A silent cell's pressure fades as this one's would with no queries. */
    void sum(Pressure sum, UsualValue usualValue, double nowS) {
        sum.clear();
        for (Peer peer : peers.values()) {
            sum.add(
                    peer.report,
                    usualValue.multipleOfPeer(peer.report.usualValue()),
                    Math.max(0, nowS - peer.heardAtS));
        }
    }

    /** The {@link Protection} that each cell wants, if it has been heard since then. */
    List<double[]> protections(double sinceS) {
        return peers.values().stream()
                .filter(peer -> peer.protection.length > 0 && peer.heardAtS >= sinceS)
                .map(peer -> peer.protection)
                .toList();
    }

    /** How long news takes to come from the other cells, on average. */
    double stalenessS() {
        return peers.values().stream()
                .mapToDouble(peer -> peer.delayS)
                .average()
                .orElse(0);
    }

    private Peer peer(int cell) {
        return peers.computeIfAbsent(cell, unused -> new Peer());
    }
}
