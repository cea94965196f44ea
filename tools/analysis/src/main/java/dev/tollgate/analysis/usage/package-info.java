/** Usage as tables and CSV. */
package dev.tollgate.analysis.usage;
