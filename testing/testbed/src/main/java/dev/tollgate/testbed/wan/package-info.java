/** The emulated WAN: a TCP proxy that gives each directed link its delay and its rate, and can cut it. */
package dev.tollgate.testbed.wan;
