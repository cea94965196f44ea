/** Policies that learn nothing, to compare the default with. */
package dev.tollgate.pricing.baselines;
