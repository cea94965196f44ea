/** The default prices: exponential curves that learn their own height and width, and a toll for bursts. */
package dev.tollgate.pricing;
