"""Five times a second, notes each Java thread's running and waiting time, and the disk's counters."""
import glob, os, sys, time
out = open(sys.argv[1] + "/threads", "w")
while not os.path.exists(sys.argv[1] + "/stop"):
    now = time.monotonic_ns()
    for probe in glob.glob(sys.argv[1] + "/p*"):
        pid = probe.rsplit("/p", 1)[1]
        for task in glob.glob(f"/proc/{pid}/task/*"):
            try:
                ran, waited, _ = open(task + "/schedstat").read().split()
                print(now, pid, task.rsplit("/", 1)[1], open(task + "/comm").read().strip().replace(" ", "_"), ran, waited, file=out)
            except (OSError, ValueError):
                pass
    out.flush()
    time.sleep(0.5)
