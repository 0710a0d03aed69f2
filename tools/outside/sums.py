"""The judge's checks of adds within bounds (Bookings.java)."""
import collections, math
from calls import IN_DOUBT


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

    def sums(self):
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
        for c in calls:
            self.count("D38" if is_out_of_bounds(c) else "D37")
            if is_out_of_bounds(c) and c["id"] not in rightly_refused:
                self.broke("D38", "an add was refused, and its sum was within bounds", c, wrong=True)
            if "paid" in c and (any(c["sums"][field] != paid for field, paid in c["paid"].items()) or sum(c["sums"].values()) != sum(c["paid"].values())):
                self.broke("D37 G17", "a transaction saw a part of another's adds", c, wrong=True)
