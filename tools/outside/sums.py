"""The judge's checks of adds within bounds (Bookings.java)."""
import collections, math
from calls import IN_DOUBT

MOST_STATES = 600_000
# One call in a search: its window, whether it can come when the fields have some sums, and what it adds to them.
Step = collections.namedtuple("Step", "early late fits deltas call")


def is_out_of_bounds(call):
    return call["outcome"] == "declined" or call["outcome"] == "done" and "out_of_bounds" in call


def ranges(changes, calls):
    """For each call, in the order of their starts, the least and the most that a field can have been in its time, without its own add.
    A change is a start, an end, a delta and an id. One that had ended counts, and one that overlaps the call may."""
    changes, at, under_way, total = sorted(changes), 0, [], 0
    for c in calls:
        while at < len(changes) and changes[at][0] <= c["start"]:
            under_way.append(changes[at])
            at += 1
        total += sum(delta for _, end, delta, _ in under_way if end < c["start"])
        under_way, upto = [change for change in under_way if change[1] >= c["start"]], at
        while upto < len(changes) and changes[upto][0] <= c["end"]:
            upto += 1
        deltas = [delta for _, _, delta, who in under_way + changes[at:upto] if who != c["id"]]
        yield c, total + sum(delta for delta in deltas if delta < 0), total + sum(delta for delta in deltas if delta > 0)


def step_of(call, window, fields):
    adds = [add for add in call.get("adds", ()) if add[0] in fields]
    read = {field: total for field, total in call.get("sums", {}).items() if field in fields}
    within = lambda sums: all(least <= sums[field] + delta <= most for field, delta, least, most in adds)
    if adds and is_out_of_bounds(call): return Step(*window, lambda sums: not within(sums), (), call)
    if adds: return Step(*window, within, [add[:2] for add in adds], call)
    return Step(*window, lambda sums: read.items() <= sums.items(), (), call) if read else None


def search(steps, fields):
    """Seeks an order, depth first. A state is how many steps have begun, and which of those have yet to come.
    It gives the calls at which the longest order stuck, or none if one fits. It gives None if there are too many states."""
    stack, tried, furthest = [(0, (), dict.fromkeys(fields, 0))], set(), (0, ())
    while stack:
        begun, waiting, sums = stack.pop()
        while True:
            limit = min((steps[i].late for i in waiting), default=math.inf)
            while begun < len(steps) and steps[begun].early <= limit:
                waiting, limit, begun = waiting + (begun,), min(limit, steps[begun].late), begun + 1
            left = tuple(i for i in waiting if steps[i].deltas or not steps[i].fits(sums))
            if left == waiting: break
            waiting = left
        if limit == math.inf: return []
        if (begun, waiting) in tried: continue
        if len(tried) == MOST_STATES: return None
        tried.add((begun, waiting))
        furthest = max(furthest, (begun, waiting))
        for i in sorted((i for i in waiting if steps[i].fits(sums)), key=lambda i: -steps[i].late):
            after = dict(sums)
            for field, delta in steps[i].deltas:
                after[field] += delta
            stack.append((begun, tuple(j for j in waiting if j != i), after))
    return [steps[i].call for i in sorted(furthest[1], key=lambda i: steps[i].late)]


class Sums:
    def changes_by_field(self):
        """An add in doubt may take effect at any later time, unless its purse shows that it has, or that another took its place."""
        first_seen, replaced, changes = {}, set(), collections.defaultdict(list)
        for c in (c for c in self.happened.values() if c["load"] == "booking"):
            for key, version in c.get("r", {}).items():
                first_seen[version] = min(c["end"], first_seen.get(version, math.inf))
                if key in c.get("w", ()): replaced.add((key, version))
        for c in (c for c in self.calls if "adds" in c and "out_of_bounds" not in c and c["outcome"] in ("done",) + IN_DOUBT):
            if c["id"] not in self.happened and any((key, c["r"][key]) in replaced for key in c.get("w", ())): continue
            for field, delta, _, _ in c["adds"]:
                changes[field].append((c["start"], c["end"] if c["outcome"] == "done" else first_seen.get(c["id"], math.inf), delta, c["id"]))
        return changes

    def order_of_adds(self, calls, fields):
        """Fields whose names differ only in their number are added to together, so they are searched together."""
        window = lambda c: self.order.window(c["id"]) if c["id"] in self.happened else (c["start"], math.inf if c["outcome"] in IN_DOUBT else c["end"])
        for kind in {field[:-1] for field in fields}:
            together = {field for field in fields if field[:-1] == kind}
            stuck = search(sorted(filter(None, (step_of(c, window(c), together) for c in calls)), key=lambda step: step.early), together)
            if stuck is None: print(f"The search for an order of the adds to {kind} was given up. Each was only held to its range.")
            elif stuck: self.broke("D37 D38", "no order explains the adds, their bounds and the sums", *stuck, wrong=True)

    def sums(self):
        """The ranges say what is wrong, however many adds are in doubt. The search finds what they let through."""
        changes, users, rightly_refused = self.changes_by_field(), collections.defaultdict(list), set()
        calls = [c for c in self.calls if c["load"] == "booking" and c["outcome"] in ("done", "declined")]
        for c in calls:
            for field in [add[0] for add in c.get("adds", ())] + list(c.get("sums", ())):
                users[field].append(c)
        for field in users:
            # Rivals may each fit alone. What they leave must still be within the widest bounds of any add that moves the field that way.
            adds = [add for c in self.calls for add in c.get("adds", ()) if add[0] == field]
            floor, ceiling = min([0] + [least for _, delta, least, _ in adds if delta < 0]), max([0] + [most for _, delta, _, most in adds if delta > 0])
            for c, low, high in ranges(changes[field], users[field]):
                known = {"field": field, "at least": low, "at most": high}
                if low > ceiling or high < floor or not floor <= c.get("sums", {}).get(field, 0) <= ceiling:
                    self.broke("D37", "confirmed adds had taken a field out of bounds", c, known, wrong=True)
                if "sums" in c and not low <= c["sums"][field] <= high:
                    self.broke("D37 B1 G1 G9", "a field is not the sum of its adds", c, known, wrong=True)
                for _, delta, least, most in (add for add in c.get("adds", ()) if add[0] == field):
                    if low + delta < least or high + delta > most: rightly_refused.add(c["id"])
                    if not is_out_of_bounds(c) and (low + delta > most or high + delta < least):
                        self.broke("D37", "an add was confirmed, and its sum was out of bounds", c, known, wrong=True)
        self.order_of_adds([self.by_id[id] for id in {c["id"] for c in calls} | {change[3] for its in changes.values() for change in its}], changes.keys() | users.keys())
        for c in calls:
            self.count("D38" if is_out_of_bounds(c) else "D37")
            if is_out_of_bounds(c) and c["id"] not in rightly_refused:
                self.broke("D38", "an add was refused, and its sum was within bounds", c, wrong=True)
            if "paid" in c and (any(c["sums"][field] != paid for field, paid in c["paid"].items()) or sum(c["sums"].values()) != sum(c["paid"].values())):
                self.broke("D37 G17", "a transaction saw a part of another's adds", c, wrong=True)
