"""The judge's checks of keys that have versions, and of counters."""
import bisect, collections
from calls import IN_DOUBT, life

ORDER_OF = {"register": "B2 G2", "root": "B2 G2", "plan": "B2 G2", "counter": "B2 G2", "ledger": "G17", "board": "G17", "slate": "G17 D78 D79", "yard": "G22", "map": "D4", "watch": "G21",
            "large": "B2 G2", "wide": "B2 G2", "job": "G17", "booking": "G17 D39", "keys": "D41", "append": "G17 D4 D43", "mail": "G10 B2 G2"}


class Registers:
    def versions(self):
        """Each write's version is its id, and most name the version that they replaced. So the order of the calls is known, and need not be searched for."""
        seen = {v for c in self.done for v in c.get("r", {}).values()} | {c["got"] for c in self.done if "got" in c}
        calls, grey = [c for c in self.done if "r" in c or "w" in c], list(seen)
        while grey:  # A write in doubt has happened if it was seen. Then what it read was so.
            c = self.by_id.get(grey.pop())
            if c and c["outcome"] in IN_DOUBT and "w" in c:
                calls.append(c)
                grey += [v for v in c.get("r", {}).values() if v not in seen]
                seen.update(c.get("r", {}).values())
        happened, replacer, readers = {c["id"]: c for c in calls}, {}, collections.defaultdict(list)
        self.happened, self.replacer, self.readers, self.blind = happened, replacer, readers, collections.defaultdict(list)
        for load, times in collections.Counter(c["load"] for c in calls).items():
            self.count(ORDER_OF[load] + " B9 G9 D1" + " G17" * (load == "plan"), times)
        for c in calls:
            self.order.put(c)
            for key in c.get("w", ()):
                if key not in c.get("r", {}): self.blind[key].append(c)
            for key, version in c.get("r", {}).items():
                if version in happened: self.order.put(happened[version], c)
                if version and key not in happened.get(version, {}).get("w", ()):
                    self.broke("G9 D1 " + ORDER_OF[c["load"]], "a value was read whose write was refused, or never made", c, self.by_id.get(version), wrong=True)
                elif key not in c.get("w", ()):
                    readers[key, version].append(c)
                elif replacer.setdefault((key, version), c) is not c:
                    self.broke("B1 G1 " + ORDER_OF[c["load"]], "two writes replaced one version, so one is lost", c, replacer[key, version], wrong=True)
        for version, write in replacer.items():
            for reader in readers.get(version, ()):
                self.order.put(reader, write)

    def counters(self):
        """An add gives the count before it. No count is given twice, and none is skipped but for an add in doubt."""
        every = [c for c in self.calls if "counter" in c and c["outcome"] in ("done",) + IN_DOUBT]
        rank = lambda c: (c["count"], c["op"] == "add")
        for name in {c["counter"] for c in every}:
            calls, promises = [c for c in every if c["counter"] == name], "D4" if name == "list" else "B2 G2"
            uncounted = [c["start"] for c in calls if c["op"] == "add" and "count" not in c]
            self.count(promises + " G9", len(calls))
            adds, last, following = 0, None, self.order.mark()
            for c in sorted((c for c in calls if "count" in c), key=rank):
                if not last or rank(last) != rank(c): preceding, following = following, self.order.mark()
                elif c["op"] == "add": self.broke(promises + " B1 G1", "an add was lost", c, last, wrong=True)
                if c["count"] - adds > bisect.bisect_right(uncounted, c["end"]):
                    self.broke("G9", "a count passed the adds that were sent and not refused", c, wrong=True)
                    break
                self.order.put(preceding, c, following)
                adds, last = adds + (c["op"] == "add"), c

    def one_order(self):
        pairs, cycle = self.order.narrow()
        for early, late in pairs:
            self.out_of_order(early, late, "a call comes before one that had ended when it began")
        if cycle: self.broke(ORDER_OF[cycle[0]["load"]], "no serial order fits: each of these calls must come after the next, and the last after the first", *cycle, wrong=True)

    def out_of_order(self, early, late, what):
        lost = self.record.audit in (life(late), life(early)) or "counter" in late
        self.broke(ORDER_OF[late["load"]] + " " + ORDER_OF[early["load"]] + " B1 G1" * lost, what, late, early, wrong=True)

    def overlapping_runs(self):
        """A blind write begins a run of calls that follow from it. Of two runs on a key, one must be able to come wholly first (Gibbons and Korach)."""
        for key, blind in self.blind.items():
            runs, origin = [], {"id": 0, "start": -1, "end": -1, "load": blind[0]["load"]}
            for write in [origin] + blind:
                run = []
                while write and write not in run[:1]:
                    run += [write] + self.readers[key, write["id"]]
                    write = self.replacer.get((key, write["id"]))
                closers, openers = ([of.get(c["id"], origin) for c in run] for of in (self.order.closer, self.order.opener))
                runs.append((min(closers, key=lambda c: c["end"]), max(openers, key=lambda c: c["start"])))
            runs.sort(key=lambda run: run[0]["end"])
            first_ends, last_starts = [first["end"] for first, _ in runs], []
            for first, last in runs:
                earlier = min(len(last_starts), bisect.bisect_left(first_ends, last["start"]))
                if earlier and last_starts[earlier - 1]["start"] > first["end"]:
                    self.out_of_order(first, last_starts[earlier - 1], "a call shows a value that had been overwritten")
                last_starts.append(max(last_starts[-1:] + [last], key=lambda c: c["start"]))
        self.count("B1 G1", sum("w" in c for c in self.happened.values()) if self.record.audit else 0)

    def misses(self):
        """A compare-and-set may fail only if another write can have come between the one that it expected and its own end."""
        window, unseen = self.order.window, collections.defaultdict(list)
        for c in (c for c in self.calls if c["outcome"] in IN_DOUBT and c["id"] not in self.happened):
            for key in c.get("w", ()):
                # The audit would have seen it, unless a blind write hid it.
                if key in self.blind or not self.audit: unseen[key].append(c)
        for c in (c for c in self.calls if "missed" in c and c["outcome"] not in IN_DOUBT):
            (key, version), = c["missed"].items()
            self.count("B2 G2")
            since = window(version)[0] if version in self.happened else -1
            rivals = (window(w["id"]) for w in [self.replacer.get((key, version)), *self.blind.get(key, ())] if w and w["id"] != version)
            if any(early < c["end"] and late >= since for early, late in rivals): continue
            if any(w["start"] < c["end"] and w.get("r", {}).get(key, version) == version for w in unseen[key]): continue
            self.broke(c.get("for", "B2 G2"), "a compare-and-set failed, though the value was the expected one throughout", c, wrong=True)
