"""Applied after instrument.py: other ways to pace a mark. -Dvariants=0,1,2 takes them in turn, one for each cycle."""
import os
exec(open(os.path.dirname(__file__) + "/instrument.py").read().split("open(\"wire")[0])
patch("SlicePacer", "allocated = allocatedNow;", "@@ long paid = Math.min(owed, banked); owed -= paid; banked -= paid;")
patch("SlicePacer", "private long credit;", "@@ long banked;")
patch("SlicePacer", "credit = isTracing ?", "if (Probe.variant != 0) banked = isTracing ? banked + Math.max(0, work - credit) : 0; @@")
patch("SlicePacer", "long lengthNs(long leftNs) {", """@@
  if (Probe.variant != 0 && owed < 2_000_000) return switch (Probe.variant) { case 1 -> 300_000 - othersNs(); case 2 -> Math.max(50_000, othersNs() / 6); default -> Math.min(100_000, 600_000 - othersNs()); };""")
patch("SlicePacer", "if (credit == MAX_CREDIT) return 0;", "if (credit == MAX_CREDIT && (Probe.variant == 0 || owed > 4_000_000)) return 0;")
