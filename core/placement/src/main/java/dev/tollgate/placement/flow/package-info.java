/**
 * The min-cost placement of one query. {@link dev.tollgate.placement.flow.FlowPlanner} is the way in. Beneath it,
 * {@code SiteSearch} picks sites for the work that cannot be split, {@code FlowSolver} generates routes for each choice,
 * and {@code Basis} shares the inputs among those routes.
 */
package dev.tollgate.placement.flow;
