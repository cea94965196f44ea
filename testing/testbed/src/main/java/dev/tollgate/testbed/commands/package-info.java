/** The commands that drive the testbed and the simulation. The tollgate command finds them through {@link TestbedService}. */
package dev.tollgate.testbed.commands;
