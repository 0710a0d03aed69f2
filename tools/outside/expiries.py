"""The judge's check that each expiry had a cause: a fault that can bring one about, and in it an eviction or a lease's time of silence."""
import math
from calls import S, life
from faults import HIDE_THE_COORDINATOR, LEASE


def hides_the_coordinator(fault):
    """For about a lease. The time that the cluster then takes to become whole does not count."""
    return fault["fault"] in HIDE_THE_COORDINATOR and fault.get("end", fault["whole"]) - fault["start"] > (LEASE - 3) * S


def longest_silence(events, who, since, until):
    """The longest time for which a program was paused or had some link cut, of those that ended in a span."""
    ip = next(e["ip"] for e in events if e["what"] == "run" and e["life"] == who)
    troubles, begun, longest = set(), 0, 0
    for e in [e for e in events if e["at"] < until] + [{"what": "end", "at": until}]:
        if not troubles: begun = e["at"]
        elif e["at"] > since: longest = max(longest, e["at"] - begun)
        if e["what"] == "drop":
            is_cut = any(e["ip"] == ip or rule.endswith(" " + ip) or "random" in rule for rule in e["rules"])
            (troubles.add if is_cut else troubles.discard)(e["ip"])
        elif e["what"] in ("pause", "resume") and e["life"] == who:
            (troubles.add if e["what"] == "pause" else troubles.discard)("paused")
    return longest


class Expiries:
    def expiries(self):
        last = {}
        for c in (c for c in self.calls if c.get("expired")):
            if c["end"] > last.get(life(c), -math.inf) + LEASE * S:
                self.count("G12")
                recent = [f for f in self.faults if f["start"] + (LEASE - 3) * S < c["end"] < f["whole"] + LEASE * S]
                evicted = any(life(c) in f.get("restless", ()) or f.get("evicted") == life(c) for f in self.faults)
                if not evicted and not any(f.get("silenced") == life(c) or hides_the_coordinator(f) for f in recent):
                    self.broke("G12", "a program expired though it was not silent", c)
                elif not self.has_a_cause(life(c), c["end"] - 3 * LEASE * S, c["end"]):
                    self.broke("G12", "a program expired that had not been silenced for its lease", c)
            last[life(c)] = c["end"]

    def has_a_cause(self, who, since, until):
        events = self.record.events
        evicted = any(e["what"] == "evict" and e["life"] == who and since < e["at"] < until for e in events)
        return evicted or any(who in f.get("undone", ()) for f in self.faults) or longest_silence(events, who, since, until) >= (LEASE - 1) * S
