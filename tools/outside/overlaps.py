"""Faults that overlap. In each, some disk that is kept has every confirmed write, so nothing may be lost."""
import contextlib, functools, signal, threading, time
import manual
from nemesis import Nemesis
from rig import now


class Overlaps(Nemesis):
    def _chaos(self, seconds, ways="pause cut kill term", spare=(), most=2, until=lambda: True):
        """Breaks and mends processes at random, several at a time. No disk is lost."""
        broken, end = {}, now() + seconds * 1e6
        boxes = [box for box in self.nodes * 2 + self.programs if box not in spare]
        while now() < end or not until() and now() < end + 20e6:
            box = self.dice.choice(list(broken) if len(broken) >= most else boxes)
            if box in broken:
                broken.pop(box)()
            else:
                start = functools.partial(self.rig.start, box)
                options = {"pause": (box.pause, box.resume), "cut": (lambda: box.deaf_to(self.dice.sample(self.nodes + self.programs, 4)), box.drop)}
                if box in self.nodes:
                    options["kill"] = lambda: self._cut_power([box]), start
                    if not broken and now() - box.started > 4e6: options["term"] = lambda: self.rig.kill(box, how=signal.SIGTERM), start
                do, broken[box] = options[self.dice.choice([way for way in ways.split() if way in options])]
                do()
            self._hold(0.1, 1.2)
        for mend in broken.values():
            mend()

    @contextlib.contextmanager
    def _meanwhile(self, action):
        thread = threading.Thread(target=action)
        thread.start()
        yield lambda: not thread.is_alive()
        thread.join()

    def collections_in_chaos(self):
        with self._beside("keys"), self._beside("doomed"), self._beside("remover"):
            self._chaos(22, "pause pause cut cut kill")
            self.rig.await_whole()

    def transactions_in_chaos(self):
        with self._beside("bookings"), self._beside("appends"), self._beside("movers"):
            self._chaos(22, "pause pause cut cut kill")
            self.rig.await_whole()

    def evictions_in_chaos(self):
        """The programs of the ordinary load are evicted again and again, while nodes are paused and cut off."""
        self.notes["restless"] = [box.process.life for box in self.programs]

        def evict():
            for box in self.programs * 2:
                time.sleep(3)
                self.rig.evict(box.process)
        with self._meanwhile(evict):
            self._chaos(19, "pause cut")

    def drain_in_chaos(self):
        node = self._victim()
        with self._meanwhile(lambda: self.rig.command("drain", node.address, "--wait=15s")):
            self._chaos(16)
        self.rig.await_whole()
        self._command("undrain", node.address)
        self._chaos(8)

    def old_disk_in_chaos(self):
        node = self._victim()
        self._snapshot(node)
        self._chaos(5, "pause cut")
        self.rig.kill(node)
        self._lose_disk(node)
        self.rig.start(node)
        self._chaos(12, "pause cut")

    def disk_from_before_a_drain(self):
        """The old disk names members that have since changed."""
        node, other = self.dice.sample(self._shard()[1], 2)
        self._snapshot(node)
        for each in node, other:
            self._command("drain", each.address, "--wait=2m")
            self._command("undrain", each.address)
        self.rig.await_whole()
        self.rig.kill(node)
        self._lose_disk(node)
        self._cut([node, other, self.programs[1]])
        self.rig.start(node)
        self._hold(6, 7)
        self._mend()
        self._chaos(5, "pause cut")

    def sealed_old_disk_behind_cut(self):
        """As lost_disk_behind_cut, with a copy that was taken after a graceful stop. C restarts gracefully too."""
        shard, (a, b, c) = self._shard()
        self.rig.kill(a, how=signal.SIGTERM)
        self._set_aside_a_copy(a)
        self.rig.start(a)
        self.rig.await_whole()
        self.rig.kill(c, how=signal.SIGTERM)
        self._hold(2, 3)
        self.rig.kill(a)
        self._cut([b])
        self._lose_disk(a)
        with self._expect("refusals", "B10 G8", shard=shard):
            self.rig.start(a, c)
            self._hold(8, 9)
        self._mend()

    def two_old_disks(self):
        """Past the documents' assumption, and within the brief. A and B stop in turn, so C has every write. They return on old disks while C is cut off."""
        shard, (c, a, b) = self._shard()
        for node in a, b:
            self._snapshot(node)
        self.rig.await_whole()
        self.rig.kill(a)
        time.sleep(3)
        self.rig.kill(b)
        self._cut([c])
        for node in a, b:
            self._lose_disk(node)
        with self._expect("refusals", "B10 G8", shard=shard):
            self.rig.start(a, b)
            self._hold(8, 9)
        self._mend()

    def graceful_stops_beside_a_cut(self):
        """A leader is cut off with a program. The other two restart gracefully in turn, which may drop it from the group. Then it returns as one of them is cut off."""
        _, (a, b, c) = self._shard()
        self._cut([a, self.programs[1]])
        self._hold(1, 2)
        for node in b, c:
            self.rig.kill(node, how=signal.SIGTERM)
            self.rig.start(node)
            self._hold(4, 6)
        self._cut([b])
        self._hold(3, 4)
        self._mend()
        self._chaos(5)

    def wrongly_gone(self):
        """`recover --gone` names a leader that is only cut off, with a program. Then the cut ends."""
        _, (gone, other, _) = next(s for s in iter(self._shard, None) if s[1][0] is not self.nodes[0])
        self.notes["also"] = "D10"
        self._isolate([gone, self.programs[1]])
        self._hold(1, 2)
        self.rig.kill(other)
        self.rig.start(other)
        new = self._add_node()
        self._isolate([gone, self.programs[1]])
        time.sleep(5)
        self.notes["recovered"] = manual.recover_without(self.rig, [gone.address], "20s").returncode
        self._mend()
        self._chaos(8, "pause cut", spare=[gone])
        if gone.address in [n["address"] for n in self.rig.status()["nodes"]]:
            self.notes["still_listed"] = True
            self._remove_node(gone)
            time.sleep(4)
            manual.recover_without(self.rig, [gone.address], "60s")
        else:
            self._remove_node(gone)

    def replaced_then_power_cut(self):
        """A node is paused past the grace period. The power fails as its replicas are being rebuilt elsewhere, and it is up first."""
        node = self._victim()
        node.pause()
        self._hold(manual.GRACE + 0.5, manual.GRACE + 3)
        self._cut_power()
        self.rig.start(node)
        self._restart([other for other in self.nodes if other is not node])
        self._chaos(8, "pause cut")

    def backup_in_a_drain_in_chaos(self):
        node, spans = self._victim(), []
        with self._beside("movers"):
            with self._meanwhile(lambda: self.rig.command("drain", node.address, "--wait=10s")), self._meanwhile(lambda: spans.append(self._back_up())) as ended:
                self._chaos(6, "pause cut", most=1, until=ended)
            self.rig.await_whole()
        self._command("undrain", node.address)
        self._restore_elsewhere(self._backup_at_last(*spans))

    def roots_put_back_after_a_salvage(self):
        with self._roots_lost():
            self.latecomers_after_a_salvage()
            self._chaos(6, "pause cut kill", spare=self.programs)
            self.rig.await_whole()

    def all_replicas_out_of_reach(self):
        """For B6 as the brief words it."""
        shard, nodes = self._shard()
        with self._beside("writers"):
            for node in nodes:
                node.pause()
            with self._expect("refusals", "B6 G6", shard=shard), self._expect("no doubt", "B6", only_on=[shard]):
                time.sleep(6)
            for node in nodes:
                node.resume()
