/** What a replay costs, over its trace or over a month. */
package dev.tollgate.analysis.billing;
