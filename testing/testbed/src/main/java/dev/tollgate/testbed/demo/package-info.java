/** The demo: the main job from end to end, with a crash in the middle. */
package dev.tollgate.testbed.demo;
