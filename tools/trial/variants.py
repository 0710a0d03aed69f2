"""Applied after instrument.py. -Dreaps=3 takes three ways to reap in turn, -Dvariants=0,1 has checkpoints yield, and -Drestart=true hastens a restart."""
import os
exec(open(os.path.dirname(__file__) + "/instrument.py").read().split("open(\"wire")[0])
patch("Reaper", "void turnBegan(long nowNs) {", """static final int WAYS = Integer.getInteger("reaps", 1); long beganNs, everyNs;
  @@ int way = (int) (nowNs / 211_000_000 % WAYS);
  everyNs = way == 0 ? EVERY_NS : way == 1 ? Math.max(EVERY_NS, Math.min((nowNs - beganNs) / 2, 1_000_000)) : 1_000_000; beganNs = nowNs; Probe.turnBeganNs = nowNs;""")
patch("Reaper", "reapedNs < EVERY_NS)", "reapedNs < everyNs)")
patch("Checkpointer", "        if (chunks == 0) return false;\n", """@@ if (!isOffloaded) { P.at(24, hurry(source), 0);
  if (Probe.variant == 1 && hurry(source) < 3 && System.nanoTime() - Probe.turnBeganNs > 500_000) return true; }""")
patch("Progress", "earnedBytes += log.bytes(", "earnedBytes += (Probe.RESTART ? 2 : 1) * log.bytes(")
patch("ThreadPriorities", "&& !isLeading)", "&& !isLeading && Probe.RESTART)")
patch("Leader", 'member.note("leads");', "@@ P.at(25, member.group(), 0);")
patch("Reconfigurer", "return configuration.withVoter(progress.to());", "{ P.at(26, member.group(), 0); @@ }")
patch("Checkpointer", "context.checkpoints().spend(bytes >> hurry(source), storedBytes >> hurry(source));", "context.checkpoints().spend(bytes >> hurry(source), (onLoop && Probe.variant == 2 ? 2 : 1) * storedBytes >> hurry(source));")
patch("Checkpointer", "private boolean wasRehearsal;", "@@ boolean onLoop;")
patch("Checkpointer", "boolean advance(boolean isOffloaded) {", "@@ onLoop = !isOffloaded;")
