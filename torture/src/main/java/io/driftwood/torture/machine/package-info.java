/** The operating system's side of torture: processes, signals, disks, and the wires between processes. Linux only. */
package io.driftwood.torture.machine;
