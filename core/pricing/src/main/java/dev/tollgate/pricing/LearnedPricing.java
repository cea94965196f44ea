package dev.tollgate.pricing;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Policy;
import dev.tollgate.placement.Pricing;
import dev.tollgate.placement.flow.FlowPlanner;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One cell's share of the default prices. See docs/prices.md. */
public final class LearnedPricing implements Pricing {
    /** A cell's means count for half once it has seen this many queries. */
    private static final double TRUSTED_QUERIES = 200;
    /** A longer gap between two calls is a pause of the process, about which the fills say nothing. */
    private static final double LONGEST_STEP_S = 1;

    private static final double RECOUNTS_A_MEMORY = 100;

    private final Set<Skill> skills;
    private final Census census = new Census();
    private final Slump slump = new Slump();
    private final PatientShare patient = new PatientShare();
    private final Overruns overruns = new Overruns();
    private final Endings endings = new Endings();
    private final Curves curves;
    private final Peers peers;
    private final Bursts bursts;
    private Estate estate;
    private @Nullable AvailableCapacity lastRoom;
    private double nowS;
    private double advancedAtS = Double.POSITIVE_INFINITY;
    private double recountedAtS = Double.NEGATIVE_INFINITY;

    private LearnedPricing(Estate estate, int cell, Set<Skill> skills) {
        this.estate = estate;
        this.skills = skills;
        curves = new Curves(estate);
        peers = new Peers(estate, cell, curves);
        bursts = new Bursts(estate, curves, peers, skills);
    }

    public static Policy policy() {
        return without();
    }

    public static Policy without(Skill... lacking) {
        Set<Skill> skills = EnumSet.allOf(Skill.class);
        List.of(lacking).forEach(skills::remove);
        return (estate, cell) -> new LearnedPricing(estate, cell, skills);
    }

    @Override
    public Planner newPlanner() {
        return new FlowPlanner(estate, new LearnedTariff(curves, overruns, bursts));
    }

    @Override
    public void offered(Query query, double value, double atS) {
        nowS = atS;
        double durationS = overruns.expectedS(query);
        census.offered(query, value, durationS);
        patient.offered(query, curves.scale());
        bursts.offered(query, value, durationS, atS);
        if (value > 0
                && slump.offered(
                        value,
                        census.usualValue(),
                        bursts.usualPerS(),
                        curves.scale().memoryS(),
                        atS)) {
            census.restartValues(slump.takeRun());
            peers.doubtValues(report(), atS);
            if (lastRoom != null) {
                reshape(lastRoom);
            }
        }
    }

    @Override
    public double expectedS(Query query) {
        return overruns.expectedS(query);
    }

    @Override
    public void admitted(Query query, Placement placement, double atS) {
        double durationS = overruns.expectedS(query);
        census.admitted(placement, durationS);
        if (skills.contains(Skill.ENDINGS)) {
            endings.started(query.id(), placement, estate, durationS, atS);
        }
        if (skills.contains(Skill.OVERRUNS)) {
            overruns.started(query, atS);
        }
    }

    @Override
    public void released(Query query, Placement placement, double atS) {
        overruns.ended(query, atS);
        endings.ended(query.id());
    }

    @Override
    public void advance(AvailableCapacity room, double atS) {
        nowS = atS;
        peers.forgetSilent(atS);
        lastRoom = room;
        reshape(room);
        if (IntStream.range(0, estate.resourceCount()).allMatch(resource -> room.used(resource) == 0)) {
            slump.estateIsEmpty();
        }
        bursts.advance(room, atS);
        curves.learn(room, Math.max(0, Math.min(LONGEST_STEP_S, atS - advancedAtS)));
        advancedAtS = atS;
        if (atS - recountedAtS >= curves.scale().memoryS() / RECOUNTS_A_MEMORY) {
            recountEndings(room);
        }
    }

    @Override
    public boolean isCrowded() {
        return bursts.isCrowded();
    }

    @Override
    public void gathered(List<Offer> offers, AvailableCapacity room, double atS) {
        bursts.gathered(offers.stream().map(this::ask).toList(), room, peers.stalenessS(report()), atS);
    }

    @Override
    public boolean isMarginal(Offer offer) {
        return bursts.isMarginal(ask(offer));
    }

    @Override
    public double bulk(Offer offer) {
        return bursts.bulk(ask(offer));
    }

    @Override
    public double[] newsFor(int cell) {
        return peers.newsFor(cell, report(), endings.unusual(), nowS);
    }

    @Override
    public void hear(int cell, double[] news, double atS) {
        nowS = atS;
        Bulletin bulletin = Bulletin.read(news);
        if (bulletin != null) {
            peers.hear(cell, bulletin, report(), atS);
        }
    }

    @Override
    public double[] notes() {
        return Notes.write(census, curves, bursts, nowS);
    }

    @Override
    public void recall(double[] notes, double writtenAtS) {
        Notes.read(notes, census, curves, bursts, writtenAtS);
    }

    @Override
    public void amend(Estate later) {
        estate = later;
        curves.amend(later);
        peers.amend(later);
        bursts.amend(later);
    }

    @Override
    public double price(int resource, AvailableCapacity room) {
        return curves.price(resource, room);
    }

    private void reshape(AvailableCapacity room) {
        Bulletin.Report own = report();
        curves.reshape(
                room,
                peers.scale(own, nowS),
                skills.contains(Skill.DAMPING) ? peers.stalenessS(own) : 0,
                patient.headroom());
    }

    private Ask ask(Offer offer) {
        return new Ask(offer.query().cores(), overruns.expectedS(offer.query()), offer.value());
    }

    private void recountEndings(AvailableCapacity room) {
        double step = curves.habitStep(nowS - recountedAtS);
        endings.recount(estate.resourceCount(), curves.scale().memoryS(), step, nowS);
        curves.lookAhead(room, peers.endings(endings.unusual()), step);
        recountedAtS = nowS;
    }

    private Bulletin.Report report() {
        double trust = census.queries() / (census.queries() + TRUSTED_QUERIES);
        double usualPerS = bursts.usualPerS();
        return new Bulletin.Report(curves.experienceS(), trust * usualPerS, usualPerS, bursts.perS(), census.means());
    }
}
