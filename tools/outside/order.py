"""One order for the calls on all keys, counters, lists and channels together."""
import collections, math


class Order:
    """Of calls, and of marks, which stand between one group of calls and the next. Each has a window of time for its instant."""

    def __init__(self):
        self.calls, self.after = {}, collections.defaultdict(list)
        # For each, the call up to it that began last, and the call from it on that ended first.
        self.opener, self.closer = {}, {}

    def mark(self):
        mark = {"id": ("mark", len(self.calls)), "start": -1, "outcome": "mark"}
        self.put(mark)
        return mark

    def put(self, *calls):
        """They have all happened, in this order. One that was left in doubt may have done so at any later time."""
        for c in calls:
            if c["id"] not in self.calls: self.calls[c["id"]] = c if c["outcome"] == "done" else {**c, "end": math.inf}
        for a, b in zip(calls, calls[1:]):
            self.after[a["id"]].append(b["id"])

    def window(self, id):
        return self.opener[id]["start"], max(self.opener[id]["start"], self.closer[id]["end"])

    def narrow(self):
        """Gives each call its window. It returns the pairs of calls in which the first had ended before the second began, and yet must come after it, and a cycle if there is one."""
        calls, after, pairs = self.calls, self.after, []
        opener, closer = self.opener, self.closer = dict(calls), dict(calls)
        waits = collections.Counter(b for later in after.values() for b in later)
        ready = [a for a in calls if not waits[a]]
        for a in ready:
            if opener[a]["start"] > calls[a]["end"]:
                pairs.append((calls[a], opener[a]))
                opener[a] = calls[a]
            for b in after.get(a, ()):
                if opener[a]["start"] > opener[b]["start"]: opener[b] = opener[a]
                waits[b] -= 1
                if not waits[b]: ready.append(b)
        for a in reversed(ready):
            for b in after.get(a, ()):
                if opener[a]["start"] <= closer[b]["end"] < closer[a]["end"]: closer[a] = closer[b]
        return pairs, self.cycle_among([a for a in after if waits[a]])

    def cycle_among(self, left):
        start = lambda a: self.calls[a]["start"]
        before = {b: a for a in sorted(left, key=start, reverse=True) for b in self.after[a]}
        if not before: return []
        a, path = min(before, key=start), {}
        while a not in path:
            path[a], a = len(path), before[a]
        return [self.calls[b] for b in list(path)[path[a]:] if self.calls[b]["outcome"] != "mark"]
