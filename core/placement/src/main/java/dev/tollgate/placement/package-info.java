/** Prices resources, and finds the cheapest placement of one query. Pure. */
package dev.tollgate.placement;
