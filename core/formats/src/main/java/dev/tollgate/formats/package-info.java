/** Reads and writes the model as JSON, YAML and compact binary. */
package dev.tollgate.formats;
