/** The values that every part shares: topologies, queries, placements, decisions and events. */
package dev.tollgate.model;
