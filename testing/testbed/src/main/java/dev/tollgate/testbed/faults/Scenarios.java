package dev.tollgate.testbed.faults;

import dev.tollgate.model.InvalidInputException;
import java.util.List;

/** Every fault test, by name. */
public final class Scenarios {
    public static final List<Scenario> ALL = List.of(
            new Scenario("tour", "one fault of each main kind, quickly", Scenarios::withThree, Mixes::tour),
            new Scenario("leaders", "each leader is killed, paused and cut off", Outages::leaders),
            new Scenario("agents", "agents are killed and paused, and whole sites paused", Outages::agents),
            new Scenario("one-way", "links fail in one direction, and leaders go mute or deaf", Outages::oneWayCuts),
            new Scenario("deaf-leader", "each leader goes deaf until its cell has replaced it", Outages::deafLeaders),
            new Scenario(
                    "disks",
                    "replicas come back with old, empty and torn disks",
                    Scenarios::withThree,
                    DiskLosses::all),
            new Scenario(
                    "disks-five",
                    "the same for five replicas, while others are down",
                    asked -> asked.withReplicas(5),
                    DiskLosses::ofFive),
            new Scenario(
                    "slow-disks",
                    "leaders are killed and go mute while their followers' disks lag",
                    Scenarios::withThree,
                    SlowDisks::play),
            new Scenario(
                    "sick-leaders",
                    "every disk is slow, then only the leader's, and then a leader is short of CPU",
                    Sickness::sickLeaders),
            new Scenario(
                    "full-disks",
                    "the leader's disk is nearly full, and then every disk of its cell",
                    Sickness::fullDisks),
            new Scenario(
                    "archive",
                    "an archive is added, and its folder and the leaders are lost during uploads",
                    ArchiveOutages::inAFolder),
            new Scenario("archive-s3", "the same with a real S3 server, which is killed", ArchiveOutages::inS3),
            new Scenario(
                    "damaged-files",
                    "a bit flips in a log, a checkpoint and a table of the history",
                    Scenarios::withThree,
                    DamagedFiles::play),
            new Scenario("blackout", "every node is killed at once, three times", Outages::blackouts),
            new Scenario(
                    "five-replicas",
                    "two of five replicas lose their disks, and three pause",
                    asked -> asked.withReplicas(5),
                    Outages::fiveReplicas),
            new Scenario(
                    "clock-jumps",
                    "every node's date jumps by up to a year",
                    asked -> asked.withClocks(Clocks.Mode.WALL),
                    Outages::clockJumps),
            new Scenario(
                    "clock-rates",
                    "monotonic clocks are up to a day apart, and run fast or slow",
                    asked -> withThree(asked).withClocks(Clocks.Mode.ALL),
                    Outages::clockRates),
            new Scenario(
                    "lowered",
                    "a lent site shrinks, its owner dies, and the borrower elects a leader",
                    LostLoans::loweredCapacity),
            new Scenario(
                    "lost-borrower",
                    "a region that holds most of the others' cores dies, and returns once its loans have lapsed",
                    stage -> LostLoans.borrower(stage, true)),
            new Scenario(
                    "cut-borrower",
                    "likewise, but it is only cut off, and clocks run fast or slow",
                    asked -> asked.withClocks(Clocks.Mode.ALL),
                    stage -> LostLoans.borrower(stage, false)),
            new Scenario("lost-quota", "the region that owns a quota dies", LostLoans::quotaOwner),
            new Scenario("fence", "a cell dies with loans, and is fenced", Contention::fence),
            new Scenario("gone-back", "every node is killed, and one cell starts on old disks", Successions::goneBack),
            new Scenario("rebuilt", "a region is destroyed, and rebuilt under a new cell", Successions::rebuilt),
            new Scenario(
                    "restored",
                    "a cell is restored from its archive, and then its old replicas come back",
                    NineSites.with(),
                    Restoration::play),
            new Scenario("added", "a region is added, and sites move between cells", Successions::added),
            new Scenario(
                    "tenants",
                    "budgets, guarantees and replacements, through moves, cuts and a fence",
                    Conditions::withTenants,
                    Mixes::tenants),
            new Scenario(
                    "moved-again",
                    "sites move on, before and after their first owner is fenced",
                    NineSites.with(),
                    HeldPromises::movedAgain),
            new Scenario(
                    "unheard",
                    "a replacement is admitted, and its client never hears",
                    NineSites.with(),
                    HeldPromises::unheardReplacement),
            new Scenario(
                    "moved-shrink",
                    "a query shrinks at a site that has moved under it",
                    NineSites.with(),
                    HeldPromises::replacementAfterAMove),
            new Scenario(
                    "lapsed-lease",
                    "a cut-off borrower is asked about a long lease that has lapsed",
                    NineSites.with(),
                    HeldPromises::lapsedLongLease),
            new Scenario(
                    "paused-owner",
                    "an owner pauses for 40 s, and its borrower elects a leader",
                    NineSites.with(),
                    HeldPromises::pausedOwner),
            new Scenario(
                    "lost-spender",
                    "a cell spends a whole budget, and is fenced",
                    NineSites.with(TenantLosses.BUDGET),
                    TenantLosses::lostSpender),
            new Scenario(
                    "paused-budget",
                    "the cell that owns a budget pauses",
                    NineSites.with(TenantLosses.BUDGET),
                    TenantLosses::pausedBudgetOwner),
            new Scenario(
                    "cut-quota",
                    "the region that owns an idle quota is cut off, and uses it",
                    NineSites.with(TenantLosses.QUOTA),
                    TenantLosses::cutOffQuotaOwner),
            new Scenario(
                    "paused-pool",
                    "a cell that has borrowed guaranteed cores pauses",
                    NineSites.with(TenantLosses.GUARANTEE),
                    TenantLosses::pausedBorrower),
            new Scenario(
                    "far-pool",
                    "a site with a guarantee is taken whole from 400 ms away",
                    NineSites.apart(NineSites.FAR_MS, TenantLosses.GUARANTEE),
                    TenantLosses::farGuarantee),
            new Scenario(
                    "spare",
                    "queries run on spare while leaders, agents and their holders' nodes fail",
                    NineSites.with(),
                    SpareUnderFaults::play),
            new Scenario(
                    "borrowing",
                    "cells are lost while teams borrow an idle guarantee for preemptible work",
                    Borrowing.estate(),
                    Borrowing::play),
            new Scenario(
                    "grab",
                    "a cell at each site, all wanting five times one cheap link",
                    asked -> withThree(asked).withCellAtEachSite(),
                    Contention::grab),
            new Scenario("site-crashes", "20 sites crash in the middle of placements", Recoveries::siteCrashes),
            new Scenario(
                    "peak",
                    "each leader is killed at four times the traffic",
                    asked -> asked.withRateTimes(4).withPlainValues(),
                    Recoveries::leadersAtPeak),
            new Scenario(
                    "calm", "nothing fails, and the waits are timed", Conditions::withPlainValues, Failovers::calm),
            new Scenario(
                    "calm-regions",
                    "the same, with replicas that are placed to outlive a region",
                    Replacements::overRegions,
                    Failovers::calm),
            new Scenario(
                    "standbys",
                    "three machines of one cell die for good, one after another, and standbys take their places",
                    Replacements::forDeadMachines,
                    Replacements::deadMachines),
            new Scenario(
                    "lost-region",
                    "a region is destroyed, its cell goes on in the others, and standbys restore five voters",
                    Replacements::forALostRegion,
                    Replacements::lostRegion),
            new Scenario(
                    "failover",
                    "20 leaders are killed at four times the traffic",
                    asked -> asked.withRateTimes(4).withPlainValues(),
                    Failovers::killedLeaders),
            new Scenario(
                    "overload",
                    "a cell gets ten times its peak for 20 s, from clients that retry",
                    Overloads::onOneCell,
                    Overloads::tenTimesThePeak),
            new Scenario(
                    "flood",
                    "holders renew through ten times the peak in queries that may wait, and a flood of unknown IDs",
                    Overloads::onOneCell,
                    Overloads::floodsBesideHolders),
            new Scenario(
                    "busy-leader",
                    "a leader is killed at 70% of its cell's peak, while 10,000 holders renew",
                    Overloads::onOneCell,
                    stage -> Overloads.lossNearThePeak(stage, Overloads.Loss.KILL)),
            new Scenario(
                    "busy-site",
                    "likewise, but its whole site loses power",
                    Overloads::onOneCell,
                    stage -> Overloads.lossNearThePeak(stage, Overloads.Loss.SITE)),
            new Scenario(
                    "busy-stop",
                    "likewise, but it is told to stop",
                    Overloads::onOneCell,
                    stage -> Overloads.lossNearThePeak(stage, Overloads.Loss.STOP)),
            new Scenario(
                    "starved-leader",
                    "a cell is overloaded, then other work crowds every replica's core, and then only the leader's",
                    Overloads::onOneCell,
                    NoisyNeighbours::play),
            new Scenario(
                    "each-site",
                    "each site is lost in turn, while the others hold short leases",
                    Conditions::withPlainValues,
                    Failovers::eachSite),
            new Scenario(
                    "restarts",
                    "while a leader's site is down, the cell's other replicas restart in turn",
                    Conditions::withPlainValues,
                    Failovers::restartsBesideALostSite),
            new Scenario(
                    "two-sites",
                    "two sites are lost at once, 12 times",
                    Conditions::withPlainValues,
                    Failovers::twoSites),
            new Scenario(
                    "region",
                    "a continent is cut off for 30 s",
                    Conditions::withPlainValues,
                    stage -> Recoveries.regionCutOff(stage, 30)),
            new Scenario(
                    "continent",
                    "a continent is cut off for 5 minutes",
                    Conditions::withPlainValues,
                    stage -> Recoveries.regionCutOff(stage, 300)),
            new Scenario(
                    "mix",
                    "12 rounds of overlapping faults of every kind, drawn from the seed",
                    asked -> withThree(asked).withClocks(Clocks.Mode.WALL),
                    Mixes::random),
            new Scenario(
                    "mix-five",
                    "the same with five replicas",
                    asked -> asked.withReplicas(5).withClocks(Clocks.Mode.WALL),
                    Mixes::random));

    private Scenarios() {}

    /** For scripts that leave a cell with a bare majority of three, which five would bear with ease. */
    private static Conditions withThree(Conditions asked) {
        return asked.withReplicas(3);
    }

    public static Scenario named(String name) {
        List<String> names = ALL.stream().map(Scenario::name).toList();
        if (!names.contains(name)) {
            throw new InvalidInputException(
                    "SCENARIO", "is '" + name + "'. Use one of: " + String.join(", ", names) + ".");
        }
        return ALL.get(names.indexOf(name));
    }
}
