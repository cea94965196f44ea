package dev.tollgate.admission.waiting;

import dev.tollgate.admission.state.Timeline;

/** Every number that the line rests on. No promise does. A query's own time limits are the timeout policy's. */
final class WaitingRules {
    // What is worth waiting for.

    /** Room that is held for a query may cost others this many times its value. Most of a site is about ten large queries. */
    static final double ALLOWANCE = 30;

    /** A link costs this many times more to hold than its running queries show. It was fitted: see journal/waiting.md. */
    static final double LINK_COST = 5;

    /** A smaller saving is not worth the second plan that finds it. */
    static final double LEAST_SAVING_USD = 1;

    // What the line may cost the leader, however long it is.

    /** Naps end on these ticks, so that those who wake together are planned in their order. Overruns are noticed as often. */
    static final long TICK = Timeline.SECOND;

    /** Expected ends are rounded up to this, so that a resource has few of them however many queries run. */
    static final long GRAIN = Timeline.SECOND / 4;

    /** An end that is told to another cell may be late by one part in this many of the time until it. */
    static final int STEP_PARTS = 4;

    /** Missed turns count in steps of this many to a round. Each step ranks all tenants again, so a turn costs this many. */
    static final int STEPS_PER_ROUND = 8;

    /** Prices forget in about this time, so a plan that is older says little. */
    static final long LONGEST_NAP = 20 * Timeline.SECOND;

    /** A crowd naps longer, so that it takes one part in this many of the leader's time. */
    static final int NAP_PER_PLANNING_TIME = 20;

    /** What a plan is taken to cost at least, which makes that 100 plans a second. */
    static final long LEAST_PLANNING_TIME = Timeline.MILLISECOND / 2;

    /** A query stands in the lines of its blockers, and of other sites that it names, up to this many in all. */
    static final int MOST_LINES = 32;

    /** A release is offered until this many plans have failed. */
    static final int VAIN_PLANS_PER_RELEASE = 4;

    /** Passing over this many queries costs about as much as a plan. */
    static final int SKIPS_PER_PLAN = 64;

    /** A line may fail this many plans in a row. It then earns one release's worth with each tick, and with each admission. */
    static final int MOST_CREDIT = 32;

    private WaitingRules() {}
}
