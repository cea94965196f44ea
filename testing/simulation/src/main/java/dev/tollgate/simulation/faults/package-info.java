/** One seed makes an estate, its clients, an operator and a run of faults. */
package dev.tollgate.simulation.faults;
