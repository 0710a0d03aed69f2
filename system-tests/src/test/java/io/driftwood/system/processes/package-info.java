/** Tests of real node processes on loopback, through the public client and the operating system. */
package io.driftwood.system.processes;
