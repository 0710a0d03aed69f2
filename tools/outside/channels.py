"""The judge's checks of messages: those of plain receives (Mail.java, Returns.java), and those that are leased (Jobs.java)."""
import bisect, collections, math
from calls import IN_DOUBT, S, life
from nemesis import LEASE

# A shard's clock counts whole milliseconds.
TICK = 2000
CAPACITY_OF_CHANNEL_0 = 2
# Mail.PRIVATE, which numbers many channels that are in use at once.
PRIVATE = 4


class Channels:
    def note_lost_leases(self):
        """For each program, the spans of time in which the leases of its plain receives may have been left to its fence."""
        self.lost_leases = collections.defaultdict(list)
        for c in self.record.calls:
            # A program hears of its expiry only when it is in touch again.
            if c.get("expired"): self.lost_leases[life(c)].append((c["start"] - 3 * LEASE * S, c["end"]))
            if c["op"] == "close" and c["end"] - c["start"] >= 3 * S: self.lost_leases[life(c)].append((c["start"], c["end"]))
        for f in self.faults:
            troubled = [int(who) for who, how in f.get("left", {}).items() if "nothing wrong" not in how]
            for who in troubled + f.get("restless", []) + [f[how] for how in ("killed", "evicted", "silenced") if how in f]:
                self.lost_leases[who].append((f["start"], f["whole"]))

    def may_have_lost_leases(self, who, since, until):
        """A salvage kills every program, and a restored backup has none."""
        spans = self.lost_leases[who] + [(f["start"], f["whole"]) for f in self.faults if "salvaged" in f or "backup" in f]
        return any(start < until and since < end for start, end in spans)

    def messages(self):
        takes, taken, mail = collections.defaultdict(list), {}, collections.defaultdict(list)
        for c in self.calls:
            if "channel" in c or "from" in c: mail[c.get("channel", c.get("from"))].append(c)
            if ("from" in c or c["op"] in ("lease", "close")) and (c["outcome"] == "unknown" or "doubt" in c): self.broke("D21", "a receive's outcome was unknown", c)
            if c["op"] == "send" and c["outcome"] == "refused" and "locked by a transaction" in c.get("why", "") and c["end"] - c["start"] < S:
                self.broke("D64", "a send was refused at once, since a transaction had the channel's tail", c)
        receivers = {channel: {life(c) for c in calls if "from" in c} for channel, calls in mail.items()}
        for c in (c for c in self.calls if "got" in c):
            send, earlier = self.by_id.get(c["got"]), taken.get(c["got"])
            taken[c["got"]] = c
            if not send or send["outcome"] not in ("done",) + IN_DOUBT or send["start"] > c["end"] or send.get("channel") != c["from"]:
                self.broke("G9 G10 G17", "a message came that was refused, or never sent", c, send, wrong=True)
            elif earlier and not c.get("repeat"):
                self.broke("G9 G10 D20", "a message came twice, and was not marked as a repeat", c, earlier, wrong=True)
            elif earlier and not self.may_have_lost_leases(life(earlier), earlier["start"], c["end"]):
                self.broke("G9 G10", "a message came twice, though the program that had it first had neither died nor expired", c, earlier, wrong=True)
            elif not earlier and not (c.get("repeat") and any(self.may_have_lost_leases(who, send["start"], c["end"]) for who in receivers[c["from"]])):
                takes[c["from"]].append((c, send))
        self.count("G10 D3 D21", len(taken))
        for channel, its in takes.items():
            if channel == PRIVATE: continue
            firsts = [(take, send) for take, send in its if not take.get("repeat")]
            self.order_of_sends(its if channel < 3 else firsts)
            self.empty_receives(firsts, [c for c in mail[channel] if "from" in c and c["outcome"] == "done" and "got" not in c])
        self.capacity(mail[0])
        for channel in range(3):
            self.order_of_one_receiver(takes[channel])
        for channel in takes.keys() - range(5):
            self.order_of_a_tray([(take, send) for take, send in takes[channel] if send["outcome"] == "done"], [c for c in mail[channel] if "from" in c])
        left = {int(who): how for f in self.faults for who, how in f.get("left", {}).items()}
        # A program that is killed as a receive returns may have acknowledged that message, which the record names, and no other.
        had = {c["saw"] for c in self.calls if "saw" in c and c["outcome"] == "pending"}
        # A transaction in doubt has sent its message if its writes were seen.
        for send in (c for c in self.calls if self.audit and "channel" in c and (c["outcome"] == "done" or c["id"] in self.happened) and c["id"] not in taken and c["id"] not in had):
            if send["channel"] < 4: self.broke("G10" + " G17" * ("tx" in send), "a confirmed message never came", send, wrong=True)
            else: self.broke("G10" + " D3" * (send["channel"] > 4), "a confirmed message never came, after a receiver had given up and left" + f": it {left.get(life(send))}" * (life(send) in left),
                             send, *[c for c in mail[send["channel"]] if c.get("saw") == send["id"]], wrong=True)

    def order_of_sends(self, takes):
        """If one delivery ended before another began, their sends took effect in that order."""
        takes, marks = sorted(takes, key=lambda each: each[0]["end"]), [self.order.mark()]
        ends = [take["end"] for take, _ in takes]
        for take, send in takes:
            marks.append(self.order.mark())
            self.order.put(*marks[-2:])
            self.order.put(marks[bisect.bisect_left(ends, take["start"])], send, marks[-1])
            self.order.put(send, take)

    def empty_receives(self, firsts, empties):
        """None may find nothing, if a message was confirmed before it began and had its first delivery after it ended."""
        confirmed, longest = sorted((each for each in firsts if each[1]["outcome"] == "done"), key=lambda each: -each[1]["end"]), None
        self.count("B2 G2", len(empties))
        for c in empties:
            while confirmed and confirmed[-1][1]["end"] < c["start"]:
                longest = max(longest or confirmed[-1], confirmed.pop(), key=lambda each: each[0]["start"])
            if longest and longest[0]["start"] > c["end"]:
                self.broke("B2 G2", "a receive found nothing, though a confirmed message was waiting throughout", c, *longest, wrong=True)

    def capacity(self, calls):
        """A message is surely there from the end of its send to the start of the first receive that saw it."""
        first_seen, held = {c.get("saw", c.get("got")): c["start"] for c in reversed(calls)}, 0
        sends = [c for c in calls if c["outcome"] == "done" and first_seen.get(c["id"], 0) > c["end"]]
        self.count("D64", len(sends))
        for _, change, send in sorted([(c["end"], 1, c) for c in sends] + [(first_seen[c["id"]], -1, c) for c in sends], key=lambda each: each[:2]):
            held += change
            if change > 0 and held > CAPACITY_OF_CHANNEL_0: self.broke("D64", "a channel held more than its capacity", send)

    def order_of_one_receiver(self, takes):
        """Each program sends to the channel from one thread. Repeats are in order too, unless a fence gave them back."""
        last_of = {}
        for take, send in takes:
            before = last_of.get(life(send))
            if send["outcome"] == "done" and before and before["id"] > send["id"]:
                self.broke("G10 D3", f"a program's message came after a later one of its own, which was a {before['op']}", send, before, take, wrong=True)
            last_of[life(send)] = max(before or send, send, key=lambda c: c["id"])

    def order_of_a_tray(self, takes, receives):
        """One thread has sent them all. Receives that overlap are rivals, so one may pass a message that another holds, as may another client's."""
        def had_a_rival(take):
            return take.get("rival") or any(c is not take and c["start"] < take["end"] and take["start"] < c["end"] for c in receives)

        for take, send in takes:
            before = next((other for other, later in takes if other["end"] < take["start"] and later["id"] > send["id"] and not (take.get("repeat") and had_a_rival(other))), None)
            if before: self.broke("G10 D3", f"a message came after a later one, with no rival, in {self.fault_at(send['start'])['fault']}", take, before, wrong=True)

    def jobs(self):
        """A message is named by its queue and its job, and a lease by those and its attempt."""
        calls = [c for c in self.calls if c["load"] == "job"]
        sends, acks, given, doubts = (collections.defaultdict(list) for _ in range(4))
        for c in calls:
            if "lease" in c: given[tuple(c["lease"][:2])].append(c)
            is_done = c["outcome"] == "done" and ("tx" not in c or "w" in c) or c["id"] in self.happened
            # After the audit the logbook has settled every doubt, but that of an acknowledgement with no transaction.
            is_open = not is_done and c["outcome"] in IN_DOUBT and not (self.audit and "tx" in c)
            for place, (queue, job) in enumerate(c.get("puts", ()) if is_done or is_open else ()):
                sends[queue, job].append((c, place, is_done))
            for queue, job, attempt in c.get("acks", ()) if is_done or is_open else ():
                (acks if is_done else doubts)[queue, job].append((c, attempt))
        for message, deliveries in given.items():
            deliveries.sort(key=lambda c: c["lease"][2])
            if not any(send["start"] < deliveries[0]["end"] for send, *_ in sends.get(message, ())):
                self.broke("G9 G10 G17 D18", "a job came whose transaction had not committed", deliveries[0], wrong=True)
            self.leases_of_one_message(deliveries, acks.get(message, ()))
        for message, senders in sends.items():
            if self.audit and not acks.get(message) and not doubts.get(message):
                self.broke("G10 D18", "a job was lost: it was sent, and nobody acknowledged it", senders[0][0], {"message": message}, *given.get(message, ()), wrong=True)
        self.count("D18", sum("tx" in c for ended in acks.values() for c, _ in ended))
        self.count("D19 D20 G10", sum(map(len, given.values())))
        self.order_of_jobs(calls, sends, given)
        self.ends_of_leases(calls, {tuple(c["lease"]): c for deliveries in given.values() for c in deliveries})
        self.job_counts = {queue: (sum(q == queue for q, _ in sends), sum(q == queue for q, _ in acks), sum(q == queue and all[-1]["lease"][2] > 1 for (q, _), all in given.items()))
                           for queue in sorted({queue for queue, _ in sends})}

    def leases_of_one_message(self, deliveries, acks):
        for a, b in zip(deliveries, deliveries[1:]):
            if a["lease"] == b["lease"]: self.broke("G10 D19 D20", "two calls were given a message under one attempt", b, a, wrong=True)
            elif b["end"] < a["start"]: self.broke("D20", "a message's attempt fell", a, b, wrong=True)
            elif b["end"] < min(a["until"] - TICK, a.get("let_go", math.inf)) and not self.may_have_lost_leases(life(a), a["start"], b["end"]):
                self.broke("G10 D19", "a message was given to another call while its lease lasted", b, a, wrong=True)
        if len(acks) > 1: self.broke("G9 G10 D18", "a job took effect twice", *[c for c, _ in acks], wrong=True)
        for c, attempt in acks:
            if deliveries[-1]["lease"][2] > attempt: self.broke("G10 D18 D19", "a message was acknowledged, and has had a later lease", c, deliveries[-1], wrong=True)

    def order_of_jobs(self, calls, sends, given):
        """First deliveries are in the order of the queue, however many rivals there are."""
        def is_before(a, b):
            (one, place, _), (other, other_place, _) = sends[a][0], sends[b][0]
            return place < other_place if one is other else one["outcome"] == "done" and one["end"] < other["start"]

        firsts = collections.defaultdict(list)
        for message, (first, *_) in given.items():
            if first["lease"][2] == 1 and len(sends.get(message, ())) == 1: firsts[message[0]].append((first, message))
        for queue in firsts.values():
            ended, latest = sorted(queue, key=lambda each: each[0]["end"]), []
            for each in ended:
                latest.append(max(latest[-1:] + [each], key=lambda each: (sends[each[1]][0][0]["start"], sends[each[1]][0][1])))
            ends = [first["end"] for first, _ in ended]
            for first, message in queue:
                at = bisect.bisect_left(ends, first["start"])
                if at and is_before(message, latest[at - 1][1]):
                    self.broke("G10 B2 G2", "a job's first delivery came after that of a later one", first, latest[at - 1][0], wrong=True)
        for c in (c for c in calls if "batch" in c):
            batch = [(queue, job) for queue, job, _ in c["batch"] if len(sends.get((queue, job), ())) == 1]
            if any(is_before(b, a) for a, b in zip(batch, batch[1:])): self.broke("G10 D20", "a batch was not in the order of its queue", c, wrong=True)

    def ends_of_leases(self, calls, leases):
        """An acknowledgement is too late only if a lease has ended. It is, after a release, and with no fault after the lease's time."""
        for c in (c for c in calls if c["op"] == "acknowledge" and c["outcome"] in ("done", "declined")):
            held = [leases[tuple(name)] for name in c["acks"]]
            released = [lease for lease in held if lease.get("let_go", math.inf) < c["start"]]
            if c["outcome"] == "declined":
                if not released and c["end"] < held[0]["until"] - TICK and not self.may_have_lost_leases(life(c), held[0]["start"], c["end"]):
                    self.broke("D19", "a lease ended before its time", c, held[0], wrong=True)
            elif released:
                self.broke("D19", "a message was acknowledged after its release", c, released[0], wrong=True)
            elif self.fault_at(held[0]["start"]).get("fault") == self.fault_at(c["end"]).get("fault") == "calm" and c["start"] > held[0]["end"] + held[0]["until"] - held[0]["start"] + TICK:
                self.broke("D19", "a lease outlasted its time, with no fault", c, held[0])
