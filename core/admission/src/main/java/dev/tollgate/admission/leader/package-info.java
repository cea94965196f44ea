/** Puts the parts together as a cell's leader, and keeps its clocks. */
package dev.tollgate.admission.leader;
