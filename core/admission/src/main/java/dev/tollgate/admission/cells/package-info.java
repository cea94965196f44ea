/** Gossip with the other cells, and what follows from it. */
package dev.tollgate.admission.cells;
