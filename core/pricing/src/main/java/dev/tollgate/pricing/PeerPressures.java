package dev.tollgate.pricing;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * What the other cells have said of their pressure, and how late their news comes. Gossip is a {@link PressureReport}
 * and its {@link Section}s, followed by the sender's time and an echo of the receiver's, so that no two clocks are compared.
 */
final class PeerPressures {
    private static final double[] NOTHING = {};
    private static final int TIMES = 2;
    /** An echo of an earlier leader's clock may be anything. */
    private static final double LONGEST_DELAY_S = 10;

    private static final class Peer {
        PressureReport report = PressureReport.EMPTY;
        double[] protection = NOTHING;
        double sentAtS = Double.NaN;
        double heardAtS;
        double delayS;
        boolean told;
    }

    private final Map<Integer, Peer> peers = new TreeMap<>();
    private double[] ownReport = NOTHING;

    void hear(int cell, double[] news, int resourceCount, double nowS) {
        int end = news.length - TIMES;
        double[] figures = Arrays.copyOf(news, Math.max(0, end));
        PressureReport report = PressureReport.read(Section.head(figures), resourceCount);
        if (report != null) {
            Peer peer = peer(cell);
            peer.report = report;
            peer.protection = Section.PROTECTION.in(figures);
            peer.sentAtS = news[end];
            peer.heardAtS = nowS;
            double delayS = (nowS - news[end + 1]) / 2;
            peer.delayS = delayS >= 0 && delayS < LONGEST_DELAY_S ? delayS : peer.delayS;
        }
    }

    /** Each cell is told once after {@link #haveNews}. If that is lost, the next news soon follows. */
    double[] newsFor(int cell, Supplier<double[]> report, double nowS) {
        Peer peer = peer(cell);
        if (peer.told) {
            return NOTHING;
        }
        peer.told = true;
        ownReport = ownReport.length == 0 ? report.get() : ownReport;
        double[] news = Arrays.copyOf(ownReport, ownReport.length + TIMES);
        news[ownReport.length] = nowS;
        news[ownReport.length + 1] = peer.sentAtS + nowS - peer.heardAtS;
        return news;
    }

    void haveNews() {
        peers.values().forEach(peer -> peer.told = false);
        ownReport = NOTHING;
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
