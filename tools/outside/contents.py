"""The judge's checks of what collections hold: a list that is appended to (Appends.java), those that are deleted (Doomed.java), and those that are put back (Vaults.java)."""
import collections
from calls import IN_DOUBT, S


class Contents:
    def appends(self):
        """The whole list is read only when nothing else runs. Every call before that must fit it."""
        for listing in (c for c in self.done if "elements" in c):
            elements, places = listing["elements"], collections.defaultdict(list)
            for index, element in enumerate(elements):
                places[element].append(index)
            calls = [c for c in self.calls if c["load"] == "append" and c["start"] < listing["start"]]
            self.count("D43", len(calls))
            for element in places.keys() - {c["id"] for c in calls if "appends" in c and c["outcome"] in ("done",) + IN_DOUBT}:
                self.broke("D43 G9", "a list has an element whose append was refused, or never made", self.by_id.get(element, listing), wrong=True)
            appenders = [self.by_id.get(element) for element in elements]
            self.order.put(*[c for c, before in zip(appenders, [None] + appenders) if c and c is not before])
            for c in calls:
                at = places.get(c["id"])
                if "appends" in c and not at and (c["outcome"] == "done" or c["id"] in self.happened):
                    self.broke("D43 B1 G1", "an append was lost", c, wrong=True)
                elif "appends" in c and at:
                    if at != list(range(at[0], at[0] + c["appends"])): self.broke("D43 G9 G17", "a call's appends are not there once each, side by side", c, at, wrong=True)
                    if "w" in c and c["id"] not in self.happened: self.broke("D43 G17", "an append is there without the rest of its transaction", c, wrong=True)
                if c["outcome"] == "done" and "size" in c:
                    size = c["size"]
                    if size > len(elements): self.broke("D43 D4", "a list was once longer than it is at the end", c, wrong=True)
                    else: self.order.put(*filter(None, appenders[max(0, size - 1):size] + [c] + appenders[size:size + 1]))
                if c["outcome"] == "done" and "index" in c and elements[c["index"]:c["index"] + 1] != [c["element"]]:
                    self.broke("D43 D4", "an element is not at the index that a call gave", c, wrong=True)

    def removals(self):
        """A collection can't be found once its root is gone. So a call that begins after that must fail, and only then may one be turned away."""
        calls = [c for c in self.calls if c["load"] == "doomed"]
        removals = collections.defaultdict(list)
        for c in (c for c in calls if "removed" in c and c["outcome"] in ("done",) + IN_DOUBT):
            removals[c["removed"]].append(c)
        remains = {c["of"]: (c, set(c["left"])) for c in calls if "left" in c and c["outcome"] == "done"}
        for c in (c for c in calls if "into" in c):
            self.count("D4 D40")
            gone = next((r for r in removals[c["into"]] if r["outcome"] == "done" and r["end"] < c["start"]), None)
            if c["outcome"] == "done" and gone:
                when = "over a second" if c["start"] - gone["end"] > S else "within a second"
                if c.get("write"): self.broke("B1 G1 D4 D40", f"a write to a collection was confirmed, and had begun {when} after its root was removed", c, gone, wrong=True)
                else: self.broke("D4 D40", f"a read of a collection was answered, and had begun {when} after its root was removed", c, gone, wrong=True)
            elif c["outcome"] == "done" and c.get("lasting") and c["into"] in remains and c["id"] not in remains[c["into"]][1]:
                self.broke("B1 G1 D40", "whoever removed a root did not find a confirmed write in its collection", c, remains[c["into"]][0], wrong=True)
            elif c["outcome"] in ("refused", "declined") and c["into"] in remains and c["id"] in remains[c["into"]][1]:
                self.broke("G9 D1 D40", "a write that failed with no doubt is in its collection", c, wrong=True)
            elif c["outcome"] == "declined" and not any(r["start"] < c["end"] for r in removals[c["into"]]):
                self.broke("D4 D40", "a collection was called deleted, and was not", c, wrong=True)

    def vaults(self):
        filled = {c["root"]: c for c in self.done if c["load"] == "vault" and c["op"] == "fill"}
        for c in (c for c in self.done if c["load"] == "vault" and c["op"] == "read" and "contents" in c):
            self.count("D45")
            if c["contents"] != filled[c["root"]]["contents"]: self.broke("D45 B1", "a root that was put back does not lead to what it did", c, filled[c["root"]], wrong=True)
