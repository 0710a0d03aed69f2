# Faults of the surroundings

**Decision.** The launcher reads only a marked line, a command's standard output is its own, a node sizes itself by every limit above it, and the released client is a named module.
Each of these was a fault that other systems have had, and was confirmed here before it was fixed.

| Fault | Its kind, and the fix | Test |
|---|---|---|
| With `-Xlog:gc`, the launcher dropped a node's limit on its Java heap | It took the whole output of a JVM for the answer. It now picks a marked line. Commands send the JVM's own output to standard error. `CDPATH` broke the script in the same way, since `cd` then prints | `LauncherTest` |
| Commands exited with 0 on a full disk | `PrintStream` hides failures. `Main` asks it once, for every command. A closed pipe counts too, since Java can't tell the two apart | `LauncherTest` |
| The client failed on the module path | An automatic module can't say that it needs SLF4J. ModiTect adds a descriptor after shading. It keeps the name that the jar's file gave it | `ReleasedJarsTest` |
| `memory.high` was ignored | The JDK reports only the hard limit. `MachineMemory` takes the lowest limit of the control group and of those above it. It was tested on made-up files alone, for want of a machine with the second version of control groups | `MachineMemoryTest` |
| Without `jdk.crypto.ec`, the error blamed the certificates | The authority's algorithm is now looked up first. The descriptor does not require that module, which is to be removed from the JDK | `SmallRuntimeTest` |

## XFS and `RWF_NOWAIT`

A C program overwrote 3,000 blocks with `O_DIRECT | O_DSYNC`, one at a time, on Linux 7.3. XFS was on a loop device, and the machine was busy, so only the counts mean anything.

| File system | Turned down |
|---|--:|
| ext4 | 0 |
| XFS | 764 |
| XFS with `lazytime` | 0 |
| XFS without `RWF_NOWAIT` | 0 |

Dropping the flag would make the loop wait for XFS's journal whenever the file's time is updated, and the loop must never wait for a disk. So the write still goes to a thread, which is right but slower, and the node now says so and names the cure.
Older kernels may turn writes down even with `lazytime`. That was not tried, nor was the slower path's cost to a replan measured.
